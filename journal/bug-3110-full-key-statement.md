# Bug 3110: a full key statement blocked every renewal and its own remedy

**Found by.** An independent test, operator limits 5.

**How it showed.** After the 128th rotation of a publisher's key, `init sign` demanded the root's retirement, and the retirement demanded `init sign`.

**Cause.** The refused request stayed, and `init sign` signed all requests or none.

**Fix.** If a request does not fit, the root renews that node's present key, and the command exits with 1 and names the remedy.

**Test.** The scenario `full_statement_blocks_root_replacement`.
