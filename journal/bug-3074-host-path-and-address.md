# Bug 3074: a table with a host, a path and an address was refused

**Found by** an independent test, contracts 5.

**How it showed.** The refusal suggested the column of descriptions.

**Cause.** Only a URL column made the address that of the hosting, and the suggestion ignored the values.

**Fix.** A host with a path is a URL too. The suggested column has a location in the refused row.

**Test.** `address_beside_a_host_and_a_path_is_where_that_url_is_hosted`.
