# Bug 3200: after `max_depth` rises, every client on streams panics

**Found by.** An independent test, client 1.

**How it showed.** After `resize --max-depth`, the link thread of an agent on a network without UDP panicked at each start, when it copied 352 bytes into a buffer of 368.

**Cause.** The transport copied values of the link profile: the UDP probe as whole datagrams, and the tick and deadline in `Reachability`. `Fetcher::set_target` likewise kept the first size limit of an object.

**Fix.** `ClientNode::set_link_profile` stays the one place that rebuilds state, and what it cannot reach stores nothing of the profile. The probe is a hello that is written into whatever shape the node sends, `Reachability` gets the times with each call, and the fetcher adopts each new limit. Rebuilding the probe after each step was rejected: the profile can change within the step that sends, and a group that is being left still gets the old shape.

**Test.** The scenario `stream_client_panics_after_depth_change`, with agents on streams, on UDP and without links; `time_on_streams_follows_the_current_tick`; `new_size_limit_applies_to_the_selected_object`.
