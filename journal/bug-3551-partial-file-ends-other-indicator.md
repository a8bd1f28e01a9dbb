# Bug 3551: a part of a STIX feed removed an entry that another indicator listed

**Found by** a test of the fix of [bug 3432](bug-3432-taxii-page-ignores-revocation.md), which had extended it from expiries to revocations.

**How it showed.** Two indicators of a watched feed listed one host. A TAXII page with `"more": true`, or a file that was cut at a line end, ended one and lacked the other. The host left the list at once.

**Cause.** The end of one indicator counted as the end of its entries, as in [bug 3430](bug-3430-withdrawal-deletes-too-much.md).

**Fix.** An indicator ends only its own listing, in a feed too. An entry stores a 31-bit tag for each indicator of a feed that lists it. A file that is not declared complete ends the entry only if it ends all of them, and otherwise merely lacks it.

| Option | Verdict |
|---|---|
| Let a page remove nothing | That is bug 3432 |
| Record the entries that had two indicators in one file | Misses an indicator that first arrives as an ended one |
| A further part of the entry's state | Release 0.3.0 would read it as the decision after an expiry |
| **Numbers that no feed has, among the entry's feed IDs** | Built. That release ignores them |

**Tests.** `page_model.rs`, and the scenario `partial_file_ends_other_indicator`.

**Cost.** Ten bytes for each indicator of an entry. An entry with over eight in one feed leaves only by a complete file or `removal_delay`. An entry that 0.3.0 has written has no tags until an import names it, and until then any indicator ends it.
