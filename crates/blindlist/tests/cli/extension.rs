//! `extension install` and `uninstall`, in a directory that stands for the root. `extension/test` runs the browsers.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use serde_json::{Value, json};

const CHROMIUM_DIRECTORY: &str = "etc/chromium/policies/managed";

fn run_command(root: &Path, name: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_blindlist"));
    command.args(["extension", name, "--root"]).arg(root);
    if name == "install" {
        write_text(root, "agent.toml", "client_file = 'client.toml'\napi_socket = 'agent.sock'\n");
        command.arg("--config").arg(root.join("agent.toml"));
    }
    command.output().unwrap()
}

#[track_caller]
fn expect_success(root: &Path, name: &str) {
    let output = run_command(root, name);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

fn write_text(root: &Path, path: &str, text: &str) {
    fs::create_dir_all(root.join(path).parent().unwrap()).unwrap();
    fs::write(root.join(path), text).unwrap();
}

fn read_json(root: &Path, path: &str) -> Value {
    serde_json::from_slice(&fs::read(root.join(path)).unwrap()).unwrap()
}

fn count_files(path: &Path) -> usize {
    if path.is_dir() { fs::read_dir(path).unwrap().map(|entry| count_files(&entry.unwrap().path())).sum() } else { 1 }
}

#[test]
fn installation_keeps_other_policies_in_effect() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    let [overridden_path, effective_path] = ["a.json", "z.json"].map(|name| format!("{CHROMIUM_DIRECTORY}/{name}"));
    let firefox_path = "usr/lib/firefox-esr/distribution/policies.json";
    let policies = [
        (overridden_path.as_str(), json!({ "ExtensionInstallForcelist": ["first"], "ExtensionSettings": {} })),
        (
            &effective_path,
            json!({ "ExtensionInstallForcelist": ["second"], "HomepageLocation": "a.test", "ExtensionSettings": { "*": {} } }),
        ),
        (firefox_path, json!({ "policies": { "DisableTelemetry": true, "ExtensionSettings": { "other@test": {} } } })),
    ];
    policies.iter().for_each(|(path, policy)| write_text(root, path, &policy.to_string()));
    write_text(root, &format!("{CHROMIUM_DIRECTORY}/comment.json"), "{ /* unrelated */ }");

    let read_id = || fs::read_to_string(root.join("var/lib/blindlist-extension/chromium-id")).unwrap();
    expect_success(root, "install");
    let id = read_id();
    expect_success(root, "install");
    assert_eq!(read_id(), id);
    let entry = format!("{id};file:///var/lib/blindlist-extension/update.xml");
    assert_eq!(read_json(root, &effective_path)["ExtensionInstallForcelist"], json!(["second", entry]));
    let expected = json!({ "*": {}, &id: { "toolbar_pin": "force_pinned" } });
    assert_eq!(read_json(root, &effective_path)["ExtensionSettings"], expected);
    assert_eq!(read_json(root, &overridden_path), policies[0].1);
    let own_policy = read_json(root, &format!("{CHROMIUM_DIRECTORY}/blindlist.json"));
    assert_eq!(own_policy, json!({ "MandatoryExtensionsForIncognitoNavigation": [id] }));
    let settings = &read_json(root, firefox_path)["policies"]["ExtensionSettings"];
    assert_eq!(settings["extension@blindlist.org"]["installation_mode"], "force_installed");
    assert_eq!(settings["extension@blindlist.org"]["default_area"], "navbar");
    assert!(!root.join("etc/firefox").exists(), "a file in /etc/firefox would replace the existing one");

    for _ in 0..2 {
        expect_success(root, "uninstall");
        policies.iter().for_each(|(path, policy)| assert_eq!(&read_json(root, path), policy));
        assert_eq!(count_files(root), policies.len() + 2);
    }
}

#[test]
fn uninstallation_removes_every_created_file() {
    let directory = tempfile::tempdir().unwrap();
    expect_success(directory.path(), "install");
    assert!(directory.path().join("etc/firefox/policies/policies.json").exists());
    expect_success(directory.path(), "uninstall");
    assert_eq!(count_files(directory.path()), 1);
}

#[test]
fn installed_host_runs_the_registration_of_a_user_without_access_to_its_socket() {
    let directory = tempfile::tempdir().unwrap();
    let (root, script_path) = (directory.path(), "chromium/NativeMessagingHosts/org.blindlist.agent.sh");
    expect_success(root, "install");
    // A file that this process has written could still be open in a child that another test forks.
    fs::create_dir_all(root.join(script_path).parent().unwrap()).unwrap();
    std::os::unix::fs::symlink("/bin/echo", root.join(script_path)).unwrap();
    let run_host = || {
        let script_path = root.join("var/lib/blindlist-extension/org.blindlist.agent.sh");
        Command::new(script_path).env("XDG_CONFIG_HOME", root).output().unwrap().stdout
    };
    assert_eq!(run_host(), b"\n");
    write_text(root, "agent.sock", "");
    assert!(String::from_utf8_lossy(&run_host()).contains("the agent is not running"));
}

#[test]
fn invalid_policy_file_prevents_every_change() {
    let cases = [
        ("etc/firefox/policies/policies.json", "{ \"policies\": "),
        ("etc/firefox/policies/policies.json", "{ \"policies\": [] }"),
        ("etc/chromium/policies/managed/a.json", "{ /* comment */ \"ExtensionInstallForcelist\": [] }"),
    ];
    for (path, text) in cases {
        let directory = tempfile::tempdir().unwrap();
        write_text(directory.path(), path, text);
        let output = run_command(directory.path(), "install");
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(path), "{text}");
        assert_eq!(fs::read_to_string(directory.path().join(path)).unwrap(), text);
        assert_eq!(count_files(directory.path()), 2);
    }
}
