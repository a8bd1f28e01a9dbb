# Bug 3104: retiring the publisher's root left new links without lookups

**Found by.** An independent test, operator 7.

**How it showed.** After one change of the link profile, the publisher replaced and retired its root before the operators had pushed. Every agent that started got `timeout`, while all nodes were ready.

**Cause.** The retirement travels through the links, but the profiles that the new root has signed travelled only by hand.

**Fix.** The cycle of key fragments has one more frame, with the new signature. A node adopts it if the publisher's newest root has made it over the node's own profiles, so it changes no profile. Earlier releases ignore the frame's index.
Making the retirement wait was rejected, because after a theft it must not.

**Test.** The scenario `retired_publisher_root_stops_new_clients`.

**Cost.** One frame of 74 bytes in each cycle, from the lane's room. The signature is not saved, so operators still install the file. An operator's directory at the other operator also still travels by hand; its own frontends serve the new one.
