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
| Format detection | JSON, CSV and Adblock per file; URL, domain, wildcard and hosts per line | All per line: `banner.zip` in an Adblock list is a pattern. All per file: real domain lists contain URLs |
| Duplicates | The last wins, in both modes | A severity order would need a second rule for updates |
| Empty update | `[]`, or the `allow_empty_update` option | Accepting 0 bytes hides a failed download |
| `op` in a replacement | Refused | A forgotten `--update` would replace the list with a few hundred records |
| `detail` over 200 bytes | Skipped and reported; a third-party description is shortened | Shortening the publisher's own text would change a record silently |
| Sorting | Stable parallel sort of 56-byte entries, expanded to 257-byte changes once | Sorting changes moves 4.6 times the bytes and needs a second 4 GB buffer |

## Measurements

Three runs each on a shared 26-vCPU set, in run order.

| Input | Seconds |
|---|---|
| Phishing.Database, 1,513,852 lines | 0.46, 0.58, 0.45 (2 vCPUs: 2.34, 3.13, 1.93) |
| 16M domains | 3.31, 2.61, 2.72 |
| 16M JSONL lines | 9.66, 6.67, 5.08 (26 to 42 s of system CPU time; the cause was not profiled) |
| 2M CSV records | 1.41, 1.49, 1.33 |
| 2M JSON array elements | 5.40, 4.39, 4.94 |

CSV records and array elements are delimited on one thread, and reading does not overlap with parsing. Import is not on
the lookup path and the real CSV and JSON feeds are far smaller, so this was left.

## Failures and wrong guesses

- `serde_json` does not report every truncation as an end of input: a cut after `-` or `1.` is "invalid number". A JSONL
  file cut there would have been imported with one skipped line. A test that cuts at every offset found it.
- The `csv` crate accepts an unclosed quote at the end of the input. A sentinel line appended to the input detects it.
- The first header detection compared a commented header with the next physical line, so a URLhaus file whose first
  record had a quoted line break was refused. It now compares with the majority of the first records.
- A comment above a JSON array made the file plain text. Leading comments are now skipped.
- The public-suffix guard skips 159 Phishing.Database entries. Some would block a whole service
  (`s3.eu-west-1.amazonaws.com`), but many are single hosts under wildcard rules (`*.compute-1.amazonaws.com`). The list
  does not distinguish those from `co.ck` under `*.ck`, so they stay skipped and reported.
