//! The committed header is the one that cbindgen generates.

use std::path::Path;

#[test]
fn header_is_current() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(directory.join("cbindgen.toml")).unwrap();
    let bindings =
        cbindgen::Builder::new().with_config(config).with_src(directory.join("src/lib.rs")).generate().unwrap();
    let path = directory.join("include/blindlist.h");
    if std::env::var_os("BLINDLIST_UPDATE_HEADER").is_some() {
        bindings.write_to_file(&path);
    }
    let mut expected = Vec::new();
    bindings.write(&mut expected);
    let is_current = std::fs::read(&path).unwrap() == expected;
    assert!(is_current, "include/blindlist.h is stale; rerun this test with BLINDLIST_UPDATE_HEADER=1");
}
