//! Names the shared library, so that a program records that name and not the path at which it was linked.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    match std::env::var("CARGO_CFG_TARGET_OS").unwrap_or_default().as_str() {
        // Android loads no library with a version in its name.
        "linux" | "android" => println!("cargo::rustc-link-arg-cdylib=-Wl,-soname,libblindlist_ffi.so"),
        "macos" | "ios" => println!("cargo::rustc-link-arg-cdylib=-Wl,-install_name,@rpath/libblindlist_ffi.dylib"),
        _ => {}
    }
}
