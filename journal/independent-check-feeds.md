# Independent check of imports and feeds

A model that had written none of this code used it as a list maintainer would, on local clusters with servers on loopback. The expected results are model-labelled.

## Fixed

### An expiry ended the permanent statement below it

An entry had one manual statement, which `publish --update --expires-in` replaced and its expiry removed. So a published entry vanished if a temporary update repeated it, and a temporary delete of one was permanent.
A permanent delete of a feed's entry, and a published exception, were lost likewise. The authors' tests had only feeds below the update.

The entry now keeps the earlier statement as one more trailing part of its value, which only such entries have. A replacement, or a feed's adoption of a first-list entry, ends it as it would without the update.
The expiry of an exception undoes its addition or its removal. Tests: `expired_update_restores_*` in `decisions.rs`.

### The complete download after a cut stayed `outdated` (bug 1083)

`curl -R` and `wget` leave an interrupted file with the time of its last write, and give a complete one the server's time. Both tools gave these counts of listed entries, after a cut and then the complete download.
The rows with a delay had `removal_delay = "1s"`, a setting that 384b76a lacks.

| Cut | Expected | 384b76a | Before the fix | Now |
|---|---|---|---|---|
| At a line end, after the former last entry | 700 | 700 | 550 | 700 |
| At a line end of the first download | 700 | 700 | 550 | 700 |
| Within a line of a new version, until the delay ends | 700 | 700 | 450, and the partial line | 700 |
| The same, of an unchanged version | 700 | 700 | 650, and the partial line | 700 |
| At a line end within the last five entries, unchanged version | 700 | 697 | 697 | 697 |
| At a line end within trailing `@@` rules, unchanged version | 680 | 698 | 698 | 698 |

The third and fourth rows were not known. They need no line end, and contradicted the documented rule, since a file that applied after the delay counted as the last complete one.

| Option | Verdict |
|---|---|
| Ignore a time that equals the file's change time | It guesses how the file was written, and fails after a rename. A restored backup would undo every edit in place. |
| Compare with the last file but one | A lagging mirror then removes newer entries. |
| Accept an older file that lacks no entry | My first fix. A publisher that took over again applied its old download, and relisted 10 withdrawn entries in each of six feeds. |
| Accept it only if it also has another last entry, is newer than every file that has lost one, and follows a file that may be a cut | Chosen. It needs one more time for each feed. A truncated file advances neither time. |

The cost: if an edit removes only the last entries of a plain file, an older version that was never imported relists them. So does a restored copy after an edit that leaves no final newline.

`confirmed_cut_outdates_download.py` and the variant `--appended` of `complete_download_stays_outdated.py` are back, without an expected failure. `file_model.rs` has the new rule.

### The rest, by a second reader

| Find | Fix |
|---|---|
| Entries past their STIX `valid_until` stayed listed if they were over half of their feed (15 of 20), or on a TAXII page with `more`. | The import returns their hashes. They count toward no rule, and leave even while the file is held. Skipping the guard for an unchanged file would have missed a feed that is downloaded again at each poll. |
| An incomplete file that changed more often than `removal_delay` never removed anything. If it had lost a withdrawal, it never added anything either. | Each removal, last line and loss of withdrawals has its own start time in the feed's state. The cost: downloads that are cut at varying offsets for the whole delay remove the entries that all of them lack, as one constant cut did. |
| A new `url` with an earlier `Last-Modified` was `outdated`. | The state has the URL's digest, and times compare only within one. |
| `Chunked` in capitals did not count as whole. New: an HTTP/1.0 response with that header did, although it ends by closing the connection. | The comparison follows the HTTP client's. |
| New: the entry `v.test/page?id=7` did not list `v.test/x%3F/..%2Fpage?id=7`. | That reading now also has the query. |
| A change that was confirmed after `export --feed-state` did not reach the next deployment. | `feeds freeze` is a replicated flag that refuses every edit, and the export needs it. Stopping the publisher first would not stop a standby, and leaves no node to confirm the newest version. |

For the delay, one timer that no change restarts would apply whichever cut arrives when it ends. A mark on each entry needs no limit, but changes the encoding of every entry and does not cover exceptions.

Changed tests: `change_restarts_the_delay_...` is now `return_of_an_entry_restarts_its_delay_...`, and `file_model.rs` has the same rule. The scenarios `seed_mixes_export_and_feed_state` and
`truncated_export_seeds_generation` freeze before their own export. `replacement.rs` also asserts both refusals. `canonical_form.rs` has the new bound of expressions.

## Limits by nature

- The last two rows of the table of cuts, and the cost below it. Their files and times equal those of a removal that an old copy follows, so a rule that fixes one breaks the other. This is the contract's sentence in `docs/feeds.md`.
- A response with an unrequested `Content-Encoding: gzip` and a length does not count as whole, since the HTTP client removes both headers. Its file follows the other rules.
- **Bug 314 has no simple exact form.** A record is a hash, so a deep wildcard matches only if every lookup tries every parent domain with every directory. That removes the bound of 30 expressions, lets a page's
  author choose how many prefilter matches and slots a check takes, and departs from the Safe Browsing vectors. Listing the nearest parent would block sites that no source names. This was not built or measured.

## What held

| Test | Result |
|---|---|
| The single-file cases of feeds, misreads, tables and sources as watched files: unchanged, with BOM and CRLF, as UTF-16, and as gzipped big-endian UTF-16 | The four forms give the same entries. Every refusal is a permitted one. One sample's unterminated last line waits for the delay. Exceptions were checked separately. |
| The five watched pairs, and the two spellings of `allow` | As expected, except the pair that needs its permitted setting |
| `sep=;` in Windows-1252, CR line ends, a BOM between concatenated files, cut UTF-16, UTF-16 without a BOM, a tail of zeros | Imported correctly, held, or refused with the cause |
| HTTPS with a private authority: an unknown issuer, a redirect, one to HTTP, cut bodies, chunks and gzip, error pages, 204, 503, a failover and its reverse | No failed download changed the list, and the log had no token. |
| `@@` rules and `allow` of a page, through `check`; `rollback` of one feed and of the list, with a restart | As documented |
| Four changing feeds with 20,000 entries, cuts, manual changes, SIGKILL during imports, failovers, and an upgrade from 384b76a, against a model | Before the fixes, each of two runs lost one manual entry. With the same seeds after them, `export` and sampled checks equalled the model in all 17 rounds (10 failovers). An attempt at a load average of 460 timed out, with two checks `refused` and none wrong. |
