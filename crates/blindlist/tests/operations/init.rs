//! What `init` does with secrets, and what it refuses.

use std::os::unix::fs::PermissionsExt;

use crate::harness::wait_until;
use crate::rehearsal::{Rehearsal, get_commands};

#[test]
fn secrets_are_private_stay_with_their_party_and_are_never_printed() {
    let rehearsal = Rehearsal::start("");
    let script = "on_host a-0 blindlist init keys --dir g1 --rotate a-store-0
                  on_host a-0 blindlist init install --dir g1 --host a-0
                  for party in publisher a b; do blindlist status --json --dir $party/g1 --wait 60; done";
    let outcome = rehearsal.run_script(script).expect_exit_code(0);
    let mut files = rehearsal.read_files(".toml");
    let is_secret = |path: &String| path.ends_with("secret.toml") || path.contains("/offline/");
    let secret_files: Vec<_> = files.extract_if(.., |path, _| is_secret(path)).collect();
    assert_eq!(
        secret_files.len(),
        3 + 2 * 3 + 23 + 1,
        "roots, the ticket keys of sites and hosts, nodes and one pending key"
    );
    let public_text: String = files
        .into_values()
        .chain(rehearsal.read_files(".log").into_values())
        .chain([outcome.stdout, outcome.stderr])
        .collect();
    let get_party = |path: &str| path.trim_start_matches("hosts/").split(['/', '-']).next().map(String::from);
    for (path, text) in &secret_files {
        assert_eq!(rehearsal.get_path(path).metadata().unwrap().permissions().mode() & 0o777, 0o600, "{path}");
        // The delegation, which is public, follows the keys in a table of its own.
        let keys: Vec<_> = text.split('[').next().unwrap().split('"').skip(1).step_by(2).collect();
        assert!(!keys.is_empty() && keys.iter().all(|key| key.len() == 64), "{path}");
        let other_parties = secret_files.iter().filter(|(other, _)| get_party(other) != get_party(path));
        for text in other_parties.map(|(_, text)| text).chain([&public_text]) {
            assert!(keys.iter().all(|key| !text.contains(key)), "a key of {path} is in another file");
        }
    }
    // The servers need no root key, also when they restart.
    let script =
        "rm -r */offline; stop_nodes a --host a-2; start_nodes a --host a-2; blindlist status --dir a/g1 --wait 120";
    rehearsal.run_script(script).expect_exit_code(0);
}

#[test]
fn mistakes_are_refused_and_change_no_file() {
    let rehearsal = Rehearsal::configure("");
    let before = rehearsal.read_files(".toml");
    let cases = [
        ("init root --dir a/g1 --party a --root-key a/offline/new.toml", "a-root.toml exists"),
        ("init root --dir other --party a --root-key a/offline/root.toml", "root.toml exists"),
        ("init root --dir other --party a --root-key other/root.toml", "inside the site directory"),
        ("init ticket-key --dir a/g1", "ticket-secret.toml exists"),
        (
            "init generation --dir publisher/g1 --root-key publisher/offline/root.toml --max-records 5",
            "trust.toml exists",
        ),
        ("init delegate --dir a/g1 --root-key b/offline/root.toml", "the root of party a"),
        ("init delegate --dir a/g1 --root-key a/offline/root.toml --not-after 5", "expected a Unix time after"),
        ("init directory --dir publisher/g1 --root-key publisher/offline/root.toml", "has no directory"),
        ("init keys --dir a/g1 --rotate b-store-0", "no node matches"),
        ("init seed --dir hosts/publisher/g1 --export /dev/null --output seed", "has no record"),
        ("init seed --dir hosts/publisher/g1 --export a/g1/site.toml --output seed", "line 1"),
        (
            r#"init seed --dir hosts/publisher/g1 --output seed --export <(printf '{"hash":"%064d","threat_type":"other","detail":""}\n')"#,
            "pass --feed-state",
        ),
        ("status --dir a/g1 --host a-7", "no node is on host"),
        ("init site --dir a/g1 --party a --plan plan", "site.toml exists"),
        ("init site --dir other --party a --plan plan --addresses /dev/null", "has no host a-0"),
        ("init site --dir other --party a --plan plan --addresses <(echo a-0 127.0.1.1)", "line 1"),
        (
            "init site --dir other --party a --plan plan --addresses <(echo 192.0.2.1 a-{0,1,2})",
            "a-store-0 and a-store-1",
        ),
        ("init sign --dir a/g1 --new-root --root-key a/offline/new.toml", "a-root.toml exists"),
        ("init sign --dir a/g1 --root-key b/offline/root.toml", "the root of party a"),
        ("init push --dir a/g1 --seed plan/spec.toml", "is not a seed file"),
        ("init receive </dev/null", "not a request"),
        ("status --dir a", "neither site.toml nor cluster.toml"),
    ];
    for (arguments, expected) in cases {
        rehearsal.run_script(&format!("blindlist {arguments}")).expect_error(expected);
    }
    check_invalid_site_files(&rehearsal);
    // Repeating the steps that are not refused keeps every key.
    rehearsal
        .run_script("rm -r a/copy; cd hosts/a-0/g1; for step in install keys; do blindlist init $step --host a-0; done; blindlist init configure --dir ../../../a/g1")
        .expect_exit_code(0);
    assert!(before == rehearsal.read_files(".toml"));
}

/// Makes one change at a time to a copy of a site, and expects a command to refuse it.
fn check_invalid_site_files(rehearsal: &Rehearsal) {
    let cases = [
        ("cp public/b-root.toml public/a-root.toml", "configure", "its roots differ"),
        ("cp public/b-directory.toml public/a-directory.toml", "client", "signature"),
        ("cp delegations/a-store-1.toml delegations/a-store-0.toml", "install a-store-0", "does not have on this host"),
        ("chmod 640 nodes/a-store-0/secret.toml", "install a-store-0", "expected 0600"),
        (
            "sed -i '/^a-0/s/worker-0/store-1/; /^a-1/s/store-1/worker-0/' site.toml",
            "addresses",
            "a-store-0 and a-store-1 are both on host a-0",
        ),
        (
            "sed -i 's/, .a-frontend-1.//; s/frontend-0/frontend-*/' site.toml",
            "configure",
            "a-frontend-0 and a-frontend-1 are both on host a-0",
        ),
        ("sed -i 's/, .a-worker-4.//; s/worker-3/worker-{3..4}/' site.toml", "push", "a-worker-3 and a-worker-4"),
        ("sed -i 's/^a-2/-a/' site.toml", "push", "expected a host name"),
        ("sed -i 's/BLINDLIST_HOST/{BLINDLIST_HOST:+b-0}/' site.toml", "push", "is a site of party \"b\""),
        ("sed -i /^a-2/d site.toml", "configure", "no host runs a-store-2"),
        ("sed -i 's/^base_port.*/base_port = 65530/' site.toml", "configure", "base_port 65530"),
        (
            "sed -i 's/^drained_cells.*/drained_cells = [0]/' site.toml",
            "directory --root-key ../offline/root.toml",
            "every cell",
        ),
        ("printf '[settings]\\ndata_shard = 3' >>site.toml", "configure", "unknown field"),
    ];
    for (change, arguments, expected) in cases {
        let script = format!(
            "rm -rf a/copy; cp -a a/g1 a/copy; cp -a hosts/a-0/g1/nodes a/copy; cd a/copy; {change}; blindlist init {arguments}"
        );
        rehearsal.run_script(&script).expect_error(expected);
    }
}

#[test]
fn reload_of_an_invalid_or_incompatible_file_keeps_the_previous_configuration() {
    let rehearsal = Rehearsal::start("");
    let cases = [
        (
            "sed -i 's/^reply_delay_ms.*/reply_delay_ms = 200/' hosts/a-0/g1/topology.toml; reload_nodes a",
            "a-worker-0",
            "settings needs a restart",
        ),
        ("echo '[' >hosts/a-0/g1/topology.toml; reload_nodes a", "a-frontend-0", "invalid file"),
        ("echo '[' >user/client.toml", "agent", "invalid file"),
    ];
    for (script, name, expected) in cases {
        rehearsal.run_script(script).expect_exit_code(0);
        wait_until("the process logs the cause", || {
            rehearsal.read_files(&format!("/{name}.log")).values().any(|log| log.contains(expected))
        });
    }
    rehearsal.run_script("blindlist check --config user/agent.toml listed-7.example").expect_exit_code(1);
}

#[test]
fn site_with_data_shards_has_erasure_coded_cells_whatever_the_spec_recommends() {
    let rehearsal = Rehearsal::configure("--pool-workers 6 --parity-shards 2");
    let get_settings = || rehearsal.read_files("a/g1/topology.toml").into_values().next().unwrap();
    assert!(get_settings().contains("pool_workers = 6\ndata_shards = 1\n"));
    let script = "printf '[settings]\\ndata_shards = 2\\nparity_shards = 1\\n' >>a/g1/site.toml
                  blindlist init configure --dir a/g1";
    rehearsal.run_script(script).expect_exit_code(0);
    assert!(get_settings().contains("pool_workers = 0\ndata_shards = 2\nparity_shards = 1\nrow_ranges = 1\n"));
}

#[test]
fn seed_file_lists_a_popular_site_only_with_the_option() {
    for (option, expected) in [("", "not_listed"), ("--allow-popular-sites", "listed")] {
        let rehearsal = Rehearsal::configure("");
        std::fs::write(rehearsal.get_path("list.txt"), "google.com\nhttps://docs.google.com/forms/1\n").unwrap();
        let script = get_commands("Sign the first version");
        let script = script.replace("print_list", "cat list.txt").replace("--list", &format!("{option} --list"));
        let stderr = rehearsal.run_script(&script).expect_exit_code(0).stderr;
        assert_eq!(stderr.contains("google.com/ covers a popular site"), option.is_empty(), "{stderr}");
        rehearsal.run_sections(&["Start the servers", "Start an agent"]);
        wait_until("the agent is ready", || {
            rehearsal.find_agent_report(1).is_some_and(|report| report.health.is_ready)
        });
        let script = "blindlist check --json --config user/agent.toml docs.google.com/forms/1 google.com";
        let reports = rehearsal.run_script(script).parse_lines();
        assert_eq!(Vec::from_iter(reports.iter().map(|report| &report["status"])), ["listed", expected]);
    }
}
