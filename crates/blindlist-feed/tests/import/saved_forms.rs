//! The same feed, saved by other editors and spreadsheets, gives the same changes.

use std::sync::Mutex;

use super::*;

#[test]
fn encoding_and_line_endings_do_not_change_the_list() {
    for (name, feed) in read_sample_feeds() {
        let expected = import_list(&feed);
        let text = feed.trim_start_matches('\u{feff}').replace("\r\n", "\n");
        let with_bom = format!("\u{feff}{text}");
        let (first_half, second_half) = text.as_bytes().split_at(text.len() / 2);
        let variants: [(&str, Vec<u8>); 8] = [
            ("BOM", with_bom.clone().into()),
            ("CRLF", text.replace('\n', "\r\n").into()),
            ("CR", text.replace('\n', "\r").into()),
            ("no final newline", text.trim_end().into()),
            ("UTF-16LE", with_bom.encode_utf16().flat_map(u16::to_le_bytes).collect()),
            ("UTF-16BE", with_bom.encode_utf16().flat_map(u16::to_be_bytes).collect()),
            ("gzip", compress_gzip(with_bom.as_bytes())),
            ("two gzip members", [compress_gzip(first_half), compress_gzip(second_half)].concat()),
        ];
        for (variant, bytes) in variants {
            let import = import_list(bytes);
            assert_eq!(import.changes, expected.changes, "file={name} variant={variant}");
            assert_eq!(import.skipped, expected.skipped, "file={name} variant={variant}");
        }
    }
}

#[test]
fn spreadsheet_layouts_do_not_change_the_list() {
    let expected = [create_upsert("a.test/x,y;z", ThreatType::Phishing, "Bank")];
    for feed in [
        "phish_id;url;target\n1;\"http://a.test/x,y;z\";Bank\n",
        "PHISH_ID\tURL\tTARGET\n1\tHTTP://A.TEST/x,y;z\tBank\n",
        "Target | Phish ID | Url\n Bank | 1 | http://a.test/x,y;z \n",
        "\"# phish_id\",\"url\",\"target\"\n\"1\",\"http://a.test/x,y;z\",\"Bank\"\n",
        "phish_id,url,target\n1,\" \"\"http://a.test/x,y;z\"\"\",\" \"\"Bank\"\"\"\n",
        "sep=;\nWeekly report;;\n;;\nphish_id;url;target;\n;;\n\n1;\"http://a.test/x,y;z\";Bank;\n;;",
        "phish_id,url,target\n# a \"comment\n#2,http://b.test/,Bank\n#REF!,\"http://a.test/x,y;z\",Bank\n",
        "\"# banner\";;\n# phish_id,url,target\n1;\"http://a.test/x,y;z\";Bank\n",
    ] {
        assert_eq!(import_list(feed).changes, expected, "feed={feed:?}");
    }
}

#[test]
fn progress_ends_at_the_total_compressed_size() {
    let files = [compress_gzip(&b"a.test\n".repeat(1000)), b"b.test\n".to_vec()];
    let positions = Mutex::new(Vec::new());
    let readers = files.iter().map(|bytes| ("feed", bytes.as_slice()));
    import_readers(readers, &create_options(ImportMode::Replace), &|bytes| positions.lock().unwrap().push(bytes))
        .unwrap();
    let positions = positions.into_inner().unwrap();
    assert!(positions.is_sorted());
    assert_eq!(positions.last(), Some(&(files.concat().len() as u64)));
}
