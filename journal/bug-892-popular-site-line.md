# Bug 892: a ranked or commented line of `popular_sites_file` protected nothing

**Found by.** An independent tester of the fixes of the list.

**How it showed.** `1,bank.example` and `shop.example # a partner` were accepted, and a feed then listed both hosts.

**Cause.** Canonicalization accepts nearly any text as one URL.

**Fix.** A line that is not one URL gives the URLs among its columns, up to a comment. Refusing it would stop an upgraded publisher whose file was accepted before.

**Test.** The scenario `popular_site_line_is_ignored`.

**Cost.** Each line is parsed twice.
