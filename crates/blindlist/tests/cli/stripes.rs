//! A cluster whose slots rotate among four stripes.

use serde_json::json;

use crate::harness::Fixture;

#[test]
fn check_prints_whole_details_of_every_size_also_after_a_restart() {
    let fixture = Fixture::new();
    let details = ["", "short", &"é".repeat(26), &"0123456789abcdefghijklmnopq".repeat(8)[..200]].map(String::from);
    let create_line = |(index, detail)| {
        format!("{}\n", json!({"url": format!("site{index}.example/"), "threat_type": "malware", "detail": detail}))
    };
    fixture.write_file("list.jsonl", String::from_iter(details.iter().enumerate().map(create_line)));
    fixture.run("cluster up --list list.jsonl --stripes 4").expect_error("or 4 with located slots");
    let options = "--list list.jsonl --profile fleet --tick-ms 1000 --clients 20";
    fixture.run(&format!("cluster up {options} --stripes 2")).expect_error("stripe_count is 2");
    fixture.run(&format!("cluster up {options} --stripes 4")).expect_exit_code(0);
    for _ in 0..2 {
        let urls = "site0.example site1.example site2.example site3.example site4.example";
        let results = fixture.run(&format!("check --json {urls}")).expect_exit_code(1).parse_lines();
        assert_eq!(
            Vec::from_iter(results[..4].iter().map(|result| result["matches"][0]["detail"].as_str().unwrap())),
            details
        );
        assert_eq!(results[4]["status"], "not_listed");
        fixture.run("cluster down").expect_exit_code(0);
        fixture.run("cluster up").expect_exit_code(0);
    }
}
