//! `resize` on a running cluster.

use crate::harness::Fixture;

fn write_hosts(fixture: &Fixture, name: &str, indices: std::ops::Range<u32>) {
    fixture.write_file(name, String::from_iter(indices.map(|index| format!("site{index}.example\n"))));
}

#[test]
fn full_list_grows_and_keeps_its_records_and_client_file_through_a_restart() {
    let fixture = Fixture::new();
    write_hosts(&fixture, "first.txt", 0..7000);
    write_hosts(&fixture, "more.txt", 7000..15_000);
    fixture.run("cluster up --list first.txt --max-records 7000 --prefilter").expect_exit_code(0);
    let read_client_file = || std::fs::read(fixture.cluster_directory.join("public/client.toml")).unwrap();
    let export_records =
        || std::collections::BTreeSet::from_iter(fixture.run("export").stdout.lines().map(String::from));
    let (client_file, records) = (read_client_file(), export_records());
    fixture.run("publish --update more.txt").expect_error("7000");

    let version = fixture.run_json("resize --max-records 15000 --dry-run")["version"].clone();
    fixture.run("resize --max-records 6999").expect_error("7000 records, max_records is 6999");
    fixture.run("resize --max-records 15631").expect_error("max_depth 11, which allows 15630");
    fixture.run("resize --max-records 0").expect_error("expected 1 to");
    assert_eq!(fixture.run_json("cluster status --json")["saved_version"], version);

    for _ in 0..2 {
        let report = fixture.run_json("resize --max-records 15000");
        assert_eq!([&report["max_records"], &report["record_count"]], [15_000, 7000]);
        let result = &fixture.run("check --json site6999.example").parse_lines()[0];
        assert_eq!([&result["status"], &result["version"]], [&"listed".into(), &report["version"]]);
    }
    assert!(export_records() == records);
    fixture.run("publish --update more.txt").expect_exit_code(0);
    fixture.run("cluster down").expect_exit_code(0);
    fixture.run("cluster up").expect_exit_code(0);
    assert_eq!(
        fixture.check_urls("site0.example site14999.example site15000.example"),
        ["listed", "listed", "not_listed"]
    );
    assert_eq!(read_client_file(), client_file);
}
