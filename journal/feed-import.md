# Feed import

**Problem.** The publisher reads up to 16 million entries, in about ten formats, from downloads that sometimes fail.
A misread is worse than a refusal: a replacement by an error page empties the list, and a shortened URL blocks a shared
host. Only the chosen designs were built and timed; the alternatives below were rejected by argument.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Order of splitting and decoding | Split as a browser does, then decode each component. A property test compares host and path with the `url` crate | Decode first: `http://bank.test%2F@evil.test/` would be checked as `bank.test` |
| Repeated unescaping | One pass with a stack | A loop of passes is quadratic in `%252525...` |
| Decoded backslash in a path | A slash, like `%2F` | Keeping it makes the canonical form change when it is parsed again |
| What is an entry | A stricter test than canonicalisation | The canonicaliser alone reads the error text `404` as the address 0.0.1.148 |
| Format detection | The first line that belongs to some format decides; URL, domain, hosts and `\|\|` lines may then be mixed | Votes over the first 64 KiB and a search of 100 lines for a header: `\|\|link^` and a comment that mentions "host" became CSV headers |
| Columns and keys | One table of names for CSV and JSON. Fields that contradict each other, or an unread path, skip the record | The first known column: a real `host,path` table listed 374 whole hosts, among them docs.google.com and bit.ly |
| Error text and unknown formats | Count the entries that are not understood, and refuse above half. Short plain lists need two entries, and three sites below a title: counting entries let a sentence with three links to the feed's own site through | Keywords such as "limit": they depend on the language. Refusing any bad line: several real lists have a few |
| A table without a header | Refused if most lines have a delimiter that is not followed by a parameter | Guessing the column: a comma is legal in a URL |
| Adblock exceptions | Cancel by hash, within their file, so each file has its own entry set until its end | Across files: one feed could remove another's entries |
| `ip:port` indicators | The address is listed, as for `http://ip:port/`, since expressions have no port | Skipping them treats one meaning differently in two spellings |
| Duplicates | The most specific threat type; an explicit `op` overrides | The last wins, the first design: a plain list turned URLhaus's `malware` into `other` |
| Decompression bombs | A token bucket: 150 bytes out per byte in, 8 MiB of burst. Real lists reach 17 | A ratio over the whole file: an ordinary prefix buys room for the bomb |
| Empty update | `[]`, or the `allow_empty_update` option | Accepting 0 bytes hides a failed download |
| `op` in a replacement | Refused | A forgotten `--update` would replace the list with a few hundred records |
| `detail` over 200 bytes | Skipped and reported; a third-party description is shortened | Shortening the publisher's own text would change a record silently |
| Sorting | Stable parallel sort of 56-byte entries, expanded to 257-byte changes once | Sorting changes moves 4.6 times the bytes and needs a second 4 GB buffer |

## Real lists

93 files from malware-filter (curbengh), Dandelion Sprout, iam-py-test, infinitytec, Citizen Lab, Echap and three small
collections were imported with `da2446a` and with the current rules. The skipped lines were tallied by reason and sampled.

| File | Records before | After | Skipped |
|---|---|---|---|
| phishing-filter, AdGuard form, 37,772 rules | 14,015 | 37,746 | 24 with an inner `*`, 1 public suffix |
| The same as a `host,path` table | 14,391 | 37,770 | 1 public suffix |
| Dandelion Sprout's Anti-Malware List | 12,049 | 12,174 | 1,845 patterns, narrowed, disabled or element-hiding rules, 5 exceptions, 8 public suffixes |
| Its Internet Explorer form, `-d name` | 5 | Refused | |
| 14 MISP events, as CSV and as JSON | Refused | The same hashes from both forms, or both refused (`to_ids` off) | Hashes, e-mail addresses, `to_ids` off |

No other file lost a record. No ThreatFox export as abuse.ch serves it was among them, only one derived JSON file; that
parser follows excerpts in public test suites.

## Measurements

Seconds of wall time in run order, alternating the two builds, with 6 threads on 32 vCPUs at a load average near 85.

| Input | `da2446a` | Now | User CPU time, medians |
|---|---|---|---|
| 16M domains | 7.34, 8.81, 8.02 | 8.21, 8.12, 6.97 | +5% |
| 16M JSONL lines | 11.20, 11.37, 13.51 | 10.14, 11.11, 11.90 | +15% |
| 4M URLs | 2.81, 2.99, 2.01 | 2.50, 1.87, 2.86 | +15% |
| 4M hosts lines | 3.17, 2.54, 2.38 | 2.45, 2.37, 2.10 | +11% |
| 4M Adblock rules | 1.86, 1.94, 2.24 | 1.55, 2.04, 1.87 | +9% |
| 2M CSV records | 2.45, 1.90, 1.84 | 1.58, 1.58, 1.88 | +27% |
| 2M JSON array elements | 5.67, 5.51, 5.29 | 4.72, 4.74, 4.68 | +5% |
| 391 KB of gzip, 256 MiB of one line repeated | 8.80, 5.98, 6.39 | Refused in 0.03 each | |

The stricter checks alone made JSONL slower (12.8 to 16.1 s against 9.9 to 13.5 s). Reading the next batch while the last is
parsed won that back. On a single core the extra CPU time remains. An earlier run on 26 shared vCPUs of `da2446a` took 2.6 to 3.3 s
for 16M domains and 0.45 to 0.58 s for the 1,513,852 lines of Phishing.Database.

## Failures and wrong guesses

- `serde_json` does not report every truncation as an end of input: a cut after `-` or `1.` is "invalid number". A JSONL
  file cut there would have been imported with one skipped line. A test that cuts at every offset found it.
- The `csv` crate accepts an unclosed quote at the end of the input. A sentinel line appended to the input detects it.
- The first header detection compared a commented header with the next physical line, so one bad line refused a URLhaus
  file. It is now compared with each line until one fits or belongs to another format.
- Parsing in the background at first made CSV slower (2.3 to 2.5 s against 1.4 to 1.6 s): the records were freed on
  another thread than the one that allocated them. The batch now returns to the reader.
- Counting every line of an Adblock list as a recognised pattern let 3 stray rules make a list of 12,598 lines in another
  syntax. A line with spaces that no rule could have now counts as unreadable.
- `||host/^` looks like a rule for the host, but blocks one page. `||bank.example.` blocks `bank.example.lure.test`.
- A comment above a JSON array made the file plain text. Leading comments are now skipped.
- The public-suffix guard skips 159 Phishing.Database entries. Some would block a whole service
  (`s3.eu-west-1.amazonaws.com`), but many are single hosts under wildcard rules (`*.compute-1.amazonaws.com`). The list
  does not distinguish those from `co.ck` under `*.ck`, so they stay skipped and reported.

## Import speed by format

Three runs of the `import` example with `--quiet` and `RAYON_NUM_THREADS=6`, on an idle AMD EPYC virtual machine, with distinct synthetic entries:

| Input | Time | Peak memory |
|---|---|---|
| 16 million domains | 4.2-4.7 s | 5.0 GB |
| 4 million URLs, hosts lines or Adblock rules | 1.2-1.4 s | 1.3 GB |
| 2 million JSONL lines | 0.8-0.9 s | 0.7 GB |
| 2 million CSV records | 1.0-1.5 s | 0.7 GB |
| 2 million JSON array elements | 3.8 s | 0.7 GB |

On one vCPU a Phishing.Database URL takes 0.51-0.75 µs to canonicalise, and 1.3-1.7 µs with all its expressions and
their hashes (`cargo run --release -p blindlist-url --example benchmark -- FILE`).
