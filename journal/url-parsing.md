# URLs as Chromium reads them, and text that is not a URL

The parser agreed with the WHATWG test cases, yet `http://[::ffff:192.0.2.01]/` was not listed while Chromium opened the
listed address. `<https://lure.example/>` was not listed either, because its host was read as `<https`.

## Finding the differences

`crates/blindlist-url/tests/chromium.rs` lets Chromium 156 parse each input. It then requires every entry that covers
Chromium's result (host suffixes, three directories, path, query) among the input's expressions. Comparing only canonical
forms would have missed the dot segments, since both sides are canonicalised alike.

| After the known spellings were fixed | Found by | Fix |
|---|---|---|
| `http://[::5%5D` opens `[::5]` | First 100,000 inputs | A literal `[` hides colons, and either bracket may be encoded or full-width |
| `/%3F//x` is below `/%3F//` | First 100,000 | Slashes after an encoded `?` are not merged |
| A space or `*` in a non-ASCII name changes its Punycode and its bidirectional class | 3 in the first 100,000 | Escape both before IDNA, and decode afterwards |
| A space before the `#` of `view-source:` or the `?` of `blob:` | 2 in 400,000 | Keep the first and trim the second |
| `^` U+0301 `2` opens `xn--r-cma`: the mark merges with the `E` of `%5E` | 2 in about 2,500,000 | Escape every forbidden character before IDNA. A directed test now covers each ASCII character |

The wrong guess was that only characters which Chromium accepts could matter. The first prototype applied IDNA to each
label; copying Chromium's order of steps is shorter and also yields the exact host. The final parser has no mismatch in
10,000,000 generated inputs (seeds 1 to 100; Chromium parsed 4,314,363), nor for any code point of the assigned planes.

## Encoded dot segments

Safe Browsing decodes `/kit/a.php/%252e%252e/%252e%252e/x` to `/x`, but the browser requests it from `/kit/`.

| Option | Result |
|---|---|
| Stop resolving decoded dot segments | Changes the hash of stored entries, and leaves Safe Browsing's rules |
| Refuse such URLs | A listed directory would never give `listed` |
| **Look up both readings** | Up to 20 more expressions, only for such paths. The smallest queue holds 30, so the extension warns about that refusal |

Of 113,963 generated inputs whose host the previous parser could store, 103,349 keep their entry expression and all other
expressions. The other 10,614 have a defect and are never "not listed". Those sampled had text after a bracketed address.

## Text that is not one URL

Refusing it before any lookup would turn `listed` into a refusal for real feed URLs that contain ` http://`, and would give
a page a way to avoid a check. Repairing it means guessing. So the text is looked up as before, a match wins, and only
"not listed" becomes `invalid_url`. That makes strict rules cheap.

## Cost

`examples/benchmark.rs`, on generated URLs of which a third have escapes. The machine had a load average of 90, so the
instruction counts (Callgrind, 50,000 URLs) are the better measure.

| Per URL | Before | After |
|---|---|---|
| Instructions to parse | 5,444 | 4,920, or 5,371 with validation |
| Time to parse, three runs | 398-804 ns | 385-553 ns, or 485-709 ns with validation |
| With expressions and hashes | 1,248-1,365 ns | 1,302-1,532 ns |
