# Bug 741: a replaced publisher stopped all lookups

**Found by.** An independent tester of the operator's tools.

**How it showed.** One operator had not reloaded when the new publisher started. After 312 s every check was refused.

**Cause.** The publisher spread the revocation of its predecessor over its first link, before it could lead, so the only version expired.

**Fix.** A publisher sends the statements of its start only once it leads or is reloaded.

**Test.** The scenario `replaced_publisher_stops_lookups`.

**Cost.** A revocation that only a starting publisher has waits for that. The procedure for a stolen key reloads.
