# Bug 1062: a replaced publisher host confirmed changes that the next generation lacked

**Found by.** An independent tester of the operator's tools.

**How it showed.** Two generations served, and the publisher's host was replaced. `allow` exited with 0 before the publisher of generation 2 had
started there, and generation 2 kept the URL listed.

**Cause.** Only the export marker and the data directory showed that the next generation had a list. Both were lost with the host.

**Fix.** A site with `trust.toml` counts as having a list, unless its `new-generation` marker shows that no seed file has been signed.

**Test.** The scenario `replaced_publisher_host_skips_forwarding`.

**Cost.** An unseeded next generation lacks that marker on a replaced host, or if an earlier release created its site. Until its publisher runs,
a change then takes effect in the old generation and the command fails.

**Open.** A publisher knows the next generation only from the site on its host. If it starts on a new host before that site is pushed, it confirms
changes alone. The runbook therefore starts with the newer generation. The scenario `replaced_publisher_host_lacks_next_site` shows it.
