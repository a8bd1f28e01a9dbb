# Bug 106: after a restore a client never adopted a new file or filter source

**Found by.** An independent tester of the embedded client.

**How it showed.** A running client kept its dead connection for as long as the restored history was below the lost number. A restore after a
publisher's clock had been ahead also got a lower epoch.

**Cause.** A new connection had to reach the highest number that the old one had ever used. A new epoch exceeded only the stores' promises, which a
restore erases.

**Fix.** The restored history has the higher numbers (bug 104). The client also forgets the old number one freshness bound after its last use, when no
ancestor can be valid. A publisher's epoch exceeds that of its saved version.

**Test.** The scenarios `new_client_file_ignored_after_restore` and `changed_source_ignored_after_restore`;
`repeated_restores_continue_above_the_lost_numbers_whatever_the_publishers_clock`.

**Cost.** None.
