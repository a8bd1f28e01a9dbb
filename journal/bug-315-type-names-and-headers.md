# Bug 315: Safe Browsing's type names, and headers in other languages

A reviewer saw `publish` refuse JSON lines with `"threatType":"SOCIAL_ENGINEERING"`. The vocabulary lacked those names, and now has them.

The same reviewer saw a table's refusal show a row as its columns. That file was not kept. Headers with a name such as `Lfd.Nr` or `1. Meldung`
gave such a message, because they counted as data. A first row with a word above the locations, and no URL or number, is now a header.
Such a table still needs `url_column`, since a column in an unknown language may withdraw rows. An unknown header that is a comment, or has too few fields, may be a title or a remark.
So the columns keep their numbers, and the refusal shows that line beside them.

Tests: `tests/import/meanings.rs` of `blindlist-feed`.
