# Bug 871: `check -` omitted `suspected` for a listed column

**Found by.** An independent tester of the embedded client.

**How it showed.** The line `URL,phishing` was refused without `suspected`, although the URL was listed.

**Cause.** The merged report took the flag of only one of its parts, or of none.

**Fix.** A refused line is suspected if it or any column is suspected or listed.

**Test.** `line_whose_first_column_is_listed_is_never_not_listed`.

**Cost.** None.
