//! Commands that need no running cluster, and the demo.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::harness::{Fixture, create_command, find_processes, reserve_cpus, run_command, wait_until};

#[test]
fn plan_replaces_its_own_placement_but_not_one_with_addresses() {
    let directory = tempfile::tempdir().unwrap();
    let run_plan = || {
        run_command(
            create_command("plan --clients 1000 --machine-cpus 64 --scan-rate 2 --output").arg(directory.path()),
            b"",
        )
    };
    run_plan().expect_exit_code(0);
    run_plan().expect_exit_code(0);
    let path = directory.path().join("placement.toml");
    let expected = std::fs::read_to_string(&path).unwrap() + "address = \"192.0.2.1\"\n";
    std::fs::write(&path, &expected).unwrap();
    run_plan().expect_error("placement.toml has been edited");
    assert_eq!(std::fs::read_to_string(&path).unwrap(), expected);
}

#[test]
fn plan_with_stripes_trades_the_wait_for_a_full_record_for_machines_and_bytes() {
    let [whole, striped] = [1, 4].map(|stripe_count| {
        let arguments =
            format!("plan --json --clients 40000000 --machine-cpus 64 --scan-rate 2 --stripes {stripe_count}");
        run_command(&mut create_command(&arguments), b"").expect_exit_code(0).parse_lines().remove(0)
    });
    for field in ["machine_count", "client_bytes_per_day"] {
        assert!(striped[field].as_f64().unwrap() < whole[field].as_f64().unwrap(), "{field}");
    }
    assert_eq!([&whole["decision_seconds"], &striped["decision_seconds"]], [33.0; 2]);
    assert_eq!(whole["full_record_seconds"], json!([33.0, 33.0]));
    assert_eq!(striped["full_record_seconds"], json!([123.0, 213.0]));
}

#[test]
fn plan_compares_both_layouts_and_prices_their_machines_and_egress() {
    let arguments = "plan --clients 40000000 --machine-cpus 64 --scan-rate 2 --machine-price 1000 --egress-price 0.05";
    let report = run_command(create_command(arguments).arg("--json"), b"").expect_exit_code(0).parse_lines().remove(0);
    let layouts = report["layouts"].as_array().unwrap();
    assert_eq!(Vec::from_iter(layouts.iter().map(|layout| &layout["stripe_count"])), [1, 4]);
    for layout in layouts {
        let get_number = |pointer: &str| layout.pointer(pointer).unwrap().as_f64().unwrap();
        // Each operator sends its half of a client's responses, which are most of its bytes.
        let egress_share = get_number("/egress_bytes_per_month") / (40e6 * 30.4 * get_number("/client_bytes_per_day"));
        assert!((0.3..0.5).contains(&egress_share), "egress_share={egress_share}");
        let expected = 1000.0 * get_number("/machine_count") + 0.05 * get_number("/egress_bytes_per_month") / 1e9;
        assert!((get_number("/monthly_cost/total") - expected).abs() < 0.01, "{layout}");
    }
    run_command(&mut create_command("plan --scan-rate 2 --machine-price=-1 --egress-price 0"), b"")
        .expect_error("--machine-price is -1");
}

#[test]
fn plan_with_three_zones_has_a_third_of_its_machines_spare_and_init_refuses_a_merged_zone() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments: &str| run_command(create_command(arguments).current_dir(directory.path()), b"");
    let [without_zones, with_zones] = [1, 3].map(|zone_count| {
        let arguments = format!("plan --json --clients 10000000 --machine-cpus 64 --scan-rate 2 --zones {zone_count}");
        run(&(arguments + " --output plan")).expect_exit_code(0).parse_lines().remove(0)
    });
    let get_count = |report: &serde_json::Value, field: &str| report[field].as_u64().unwrap();
    assert_eq!(get_count(&with_zones, "machines_per_cell"), 3 * get_count(&with_zones, "spare_machines_per_cell"));
    assert!(get_count(&with_zones, "machine_count") > get_count(&without_zones, "machine_count"));
    run("plan --scan-rate 2 --zones 2").expect_error("--zones is 2");

    let names = with_zones["placement"]["hosts"].as_object().unwrap().keys();
    let addresses: String = names.enumerate().map(|(index, name)| format!("192.0.2.{index} {name}\n")).collect();
    std::fs::write(directory.path().join("addresses"), addresses).unwrap();
    let create_site = |party: &str, name: &str| {
        run(&format!("init site --dir {name}-{party} --party {party} --plan plan --addresses addresses"))
    };
    ["a", "publisher"].into_iter().for_each(|party| drop(create_site(party, "valid").expect_exit_code(0)));
    let path = directory.path().join("plan/placement.toml");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("zone-2", "zone-1")).unwrap();
    ["a", "publisher"]
        .into_iter()
        .for_each(|party| create_site(party, "merged").expect_error("are both in zone zone-1"));
}

#[test]
fn plan_in_deploy_is_current() {
    let (directory, output) = (Path::new("../../deploy/plan-40-million"), tempfile::tempdir().unwrap());
    let mut command = std::process::Command::new(directory.join("generate"));
    assert!(command.arg(output.path()).env("BLINDLIST", env!("CARGO_BIN_EXE_blindlist")).status().unwrap().success());
    for name in ["plan.txt", "spec.toml", "placement.toml"] {
        let [actual, expected] =
            [directory, output.path()].map(|path| std::fs::read_to_string(path.join(name)).unwrap());
        assert_eq!(actual, expected, "{name} is outdated; run deploy/plan-40-million/generate");
    }
}

#[test]
fn explain_prints_canonical_form_and_expressions() {
    let outcome = run_command(&mut create_command("explain --json HTTP://A.b.example./x/../1.html#top"), b"");
    let expressions = ["a.b.example/1.html", "a.b.example/", "b.example/1.html", "b.example/"];
    let expected = json!({ "canonical": "http://a.b.example/1.html", "expressions": expressions });
    assert_eq!(outcome.expect_exit_code(0).parse_lines(), [expected]);
    let outcome = run_command(&mut create_command("explain --json http:///"), b"").expect_exit_code(0);
    assert_eq!(outcome.parse_lines(), [json!({ "canonical": null, "expressions": [] })]);
}

#[test]
fn bench_scan_reports_verified_lookups() {
    let arguments = "bench scan --records 5000 --batch 16 --threads 2 --seconds 0 --json --backend";
    let outcome = run_command(create_command(arguments).arg("portable"), b"").expect_exit_code(0);
    let report = &outcome.parse_lines()[0];
    assert_eq!((&report["backend"], &report["table_bytes"]), (&json!("portable"), &json!(2 << 20)));
    assert!(report["slots_per_second"].as_f64().unwrap() > 0.0 && report["verified_lookups"] == 16, "{report}");
    run_command(create_command(arguments).arg("unknown"), b"").expect_error("unknown backend");
}

#[test]
fn closed_stdout_ends_a_command_without_a_message() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let fixture = Fixture::new();
    fixture.run("cluster generate").expect_exit_code(0);
    // The output exceeds the pipe's buffer, in case a child of another test holds the read end for a moment.
    let input = "example.org\n".repeat(10_000);
    let outcome = run_command(fixture.create_command("check -").stdout(writer), input.as_bytes());
    assert_eq!(outcome.expect_exit_code(141).stderr, "");
}

#[test]
fn secret_files_are_private_and_a_readable_one_is_refused() {
    let fixture = Fixture::new();
    fixture.run("cluster generate").expect_exit_code(0);
    let directory = fixture.cluster_directory.join("nodes/a-store-0");
    let secret_path = directory.join("secret.toml");
    assert_eq!(secret_path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let run_role = |role| run_command(create_command(role).arg("--config").arg(directory.join("config.toml")), b"");
    run_role("worker").expect_error("expected a worker");
    std::fs::set_permissions(&secret_path, PermissionsExt::from_mode(0o644)).unwrap();
    run_role("store").expect_error("expected 0600");
}

#[test]
fn demo_succeeds_and_leaves_nothing_behind() {
    reserve_cpus();
    for arguments in ["demo", "demo --backend portable"] {
        let directory = tempfile::tempdir().unwrap();
        let outcome = run_command(create_command(arguments).env("TMPDIR", directory.path()), b"").expect_exit_code(0);
        assert!(outcome.stdout.contains("worker killed") && outcome.stdout.contains("LISTED"), "{}", outcome.stdout);
        assert_no_demo_remains(directory.path());
    }
}

#[test]
fn interrupted_demo_cleans_up() {
    reserve_cpus();
    let directory = tempfile::tempdir().unwrap();
    let mut child = create_command("demo").env("TMPDIR", directory.path()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    lines.next().unwrap().unwrap();
    wait_until("the demo has started processes", || !find_processes(directory.path()).is_empty());
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(2));
    assert_no_demo_remains(directory.path());
}

fn assert_no_demo_remains(directory: &std::path::Path) {
    assert_eq!(find_processes(directory), [""; 0]);
    assert!(directory.read_dir().unwrap().all(|entry| !entry.unwrap().path().is_dir()));
}
