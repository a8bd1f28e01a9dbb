# Stating a feed's columns instead of guessing them

## Problem

Release 0.2.0 took the first line with a known word for a header, and listed every row that no known word withdrew. Real data showed both to be wrong.
An original ThreatFox export was refused, because its first row has the type `domain`. All 137 Sophos tables and 29 of 49 Volexity tables were refused, and
15 of the others lost their addresses. MISP URL objects listed whole shared domains, Feodo's JSON listed reverse names, and `false positive`, `unblock`,
a `to_ids` of `0.0` and private addresses were listed.

## Options

| Option | Result |
|---|---|
| More words for withdrawn rows | Not built. Each missing word is a wrong listing, as twice before |
| Refuse every table with a status column or a second location column | Not built. It needs the least code, but refuses `url,status` files that 0.2.0 reads rightly, and the samples with a deletion date and a descriptive `ioc` column |
| Choose the column by content alone | Not built. `invoice.zip`, `win.sample` and a report's link are all valid locations |
| **Names choose, the first 1,000 rows confirm, and a value that may withdraw a row must be understood** | Chosen. A missing word is now a refusal that prints the columns and a setting |

The aim of less code is missed. The format modules grew from 1,212 to 1,784 lines, and the crate from 2,816 to 3,688. Counting columns in each line, JSON within plain lists,
a second validation of a URL's authority and the second import of a truncated file are gone. The settings, the vocabulary, the refusals with their hints and MISP objects are larger.

## Decisions and wrong guesses

- Skipping an `unblock` row is not enough, since its `block` row stays. A log may run in either direction. Cancelling one row per `unblock` left `block, block, unblock` listed, so any contradiction now unlists the entry and is reported.
- The syntax of a plain list cannot be fixed once per file: a filter list may have any number of bare names above its first rule. Both share one grammar.
- A file with `domain` and `ip` is refused. Column order looked like a signal, but JSON keys are often sorted, and the name may be the provider's.
- The first hints suggested the domain column beside a URL, which may be the imitated bank, and a Sophos column of file names. They now prefer the narrowest column, with a known suffix.
- A list of MISP objects whose hosts are URL parts listed the domain again as soon as the object had another name. A `domain` or `host` part now needs an object that is known to be about domains.
- A wildcard below six labels or four directories cannot match under the Safe Browsing rules, and a wider entry would list other sites. It lists the exact name and is reported.
- `https://a.test/w_100,https://b.test/x.png` cannot be told from two columns. A check takes it for one URL, and `check -` also looks up the columns.
- A few lines `URL score=9` or `URL,phishing` cannot be told from real URLs with a space or comma. Splitting could list a shared host, and skipping loses real URLs, so they are listed whole and reported.
- A column such as `is_fraud` or `publish` was ignored, so its false rows were listed. A mix of true and false now needs a row filter, whatever the name.
- `{"meta":{"false_positive":true}}` and `not phishing` were listed. Nested members are now columns under the same rules, and a category that negates an unknown word is ambiguous.
- Not detected: a withdrawal in free text, in JSON within a CSV field, or in a column whose name and value are both unknown. One Volexity row has such a note.

## Real data

Copies in public repositories, compared with 0.2.0 and, for the typed tables and MISP events, with a separate Python reader.

| Source | Files imported, 0.2.0 → now | Remarks |
|---|---|---|
| ThreatFox CSV, original (`Fabi2708/cti-psi`) | 0 → 1 of 1 | 861 of 862 rows; the other is a hash |
| Feodo Tracker CSV, original | 0 → 2 of 2 | All 403 rows. No original JSON export was found |
| IPsum (`stamparm/ipsum`) | 0 → 1 of 1 | 173,164 addresses |
| Sophos (`sophoslabs/IoCs`) | 0 → 114 of 137 | 8,656 of 8,744 rows of a network type, and none of another. The others are reported, such as paths without a host. The refused files have no such row |
| Volexity (`volexity/threat-intel`) | 20 → 46 of 49 | All 953 typed rows. Two more import with the printed setting, and one has only hashes |
| MISP events (`eset/malware-ioc`, `citizenlab/malware-indicators`) | 22 → 22 of 73 | 50 have no network attribute with `to_ids`, and one is invalid JSON |
| URLhaus, OpenPhish, hosts and Adblock lists | 27 → 27 | The same entries |
| Parser samples of `certtools/intelmq` | 13 → 5 of 82 | The eight have an expiry date, or an address beside a name; two of them listed reverse names |

848 re-saved variants of 23 samples found the MISP fault above, and `192.0.2.1 word` read as a hosts line. Only Unicode normalisation of a path changed
a result silently, and that is another URL. 20,000 random mutations with random settings caused no panic.

## Speed

Instructions for 100,000 synthetic entries under Cachegrind, relative to 0.2.0:

| After | Domains | URLs | JSONL | URLhaus CSV | Other CSV | JSON array |
|---|---|---|---|---|---|---|
| The new layout | +0.1% | -1.2% | +1.8% | +0.9% | +4.1% | +0.4% |
| Skipping CSV fields in runs | | | | -5.7% | -2.8% | |
| No verdict lookup for the list's own threat types | | | -0.5% | | | |
| Inlining the reader that serde_json calls per byte | | | | | | -4.5% |
| Searching for `#` and `:` before classifying a URL's bytes | -1.4% | -2.3% | -1.5% | -6.0% | -3.7% | -4.5% |

Equal counts hid about 10% more CPU time for 16 million domains, mostly in the loops over a host's bytes; the last change addresses that.
A JSON object with a 1 MB host and 100,000 other keys took over 30 s in 0.2.0, and takes 0.2 s.

Seconds on an idle machine, 6 threads, three alternating runs:

| | 16M domains | 4M URLs | 4M hosts | 4M Adblock | 2M JSONL | 2M URLhaus | 2M other CSV | 2M JSON |
|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 4.24-4.62 | 1.23-1.47 | 1.24-1.67 | 1.12-1.25 | 0.81-0.97 | 1.81-1.99 | 1.10-1.17 | 4.32-4.95 |
| `105f556` | 4.22-4.68 | 1.24-1.25 | 1.22-1.37 | 1.17-1.33 | 0.85-0.90 | 1.38-1.48 | 1.01-1.12 | 3.76-3.82 |
