# Bug 308: misread lines

Independent testers of the feeds and the publisher found three lines that listed too much or too little.

| Line | Cause | Fix |
|---|---|---|
| `https://host/#/form/evil` listed the host | Canonicalization drops the fragment | A host or directory whose route is more than one lowercase word is skipped and reported |
| `URL,phishing` left the URL unlisted | Only the whole line was listed | A page before a threat label is listed too, with that type |
| An Adblock exception with one bar cancelled nothing | Exceptions needed the anchors of blocking rules | They take any anchor, or none |

Skipping every route would contradict the OpenPhish sample, in which `https://wallet-sync.test/#/connect` must list its host. So a shared host
whose items have routes of one lowercase word is still listed whole: the line does not tell the two apart. The cost is that a malicious host
that is reported only as `host/#/pages/login` is now skipped. `host/,phishing` is still only reported, since the owner of one page can choose that name.
Each of the two has a `known_issue_308` test. Of the 425,934 distinct URLs in the history of OpenPhish, 150 are a host or directory with a fragment of at most one word, and are listed;
42 have a longer route, and are skipped.

No rule separates either from its opposite:

- A lookup drops the fragment, so `host/#/login` has no expression that `host/about` lacks. Every table lists both or neither. The sample requires both for a line that differs from a shared host's only in its names.
- `https://host/,phishing` is a valid URL of one page. The file of an author who means that page has the same bytes as that of one who means the host and a label. Import takes the narrower reading, and reports the line with its cause.

Both other readings were implemented, and undone:

- Skipping every route that starts with `/` or `!` kept the shared host unlisted, and failed the sample `urls-openphish.txt` at `https://wallet-sync.test/`.
- Listing the host before `/,phishing` failed `page_with_a_threat_label_is_listed`: the URL of one page listed its whole host, without a report.

Tests: `tests/import/meanings.rs` of `blindlist-feed`, and one scenario for each line. `line_that_may_have_columns_is_one_entry_and_is_reported` asserted
the second bug for two suffixes, which now have a word that is no threat label.
