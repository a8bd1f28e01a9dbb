# Bug 3105: a repeated reload during the publisher's replacement stopped all lookups

**Found by.** An independent test, operator 8.

**How it showed.** The new publisher could not lead until operator b had reloaded. A second `update_parties` made it spread the revocation of its predecessor, and the only version expired.

**Cause.** The fix of [bug 741](bug-741-replaced-publisher-stops-lookups.md) ended at any reload.

**Fix.** A publisher withholds only its own party's statement. It sends it once some publisher leads, or once a reload changes that statement but not the node's key, as the revocation of a stolen key does.

**Test.** The scenario `reloaded_new_publisher_stops_lookups`.
