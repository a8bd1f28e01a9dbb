# Bug 3352: a drain costs each client two slots if one frontend of its group is down

**Found by.** An independent test, core limits 3.

**How it showed.** "Remove a machine", which stops a member of the group that then drains, lost about 400 slots of 200 clients.

**Cause.** `use_groups` drained by trials only if both members served. Otherwise the client released its lease at once.

**Fix.** One serving member suffices. The trial takes the dead member's request.

**Test.** `group_loss::group_with_a_dead_member_drains_without_a_lost_slot` (34 lost slots before).
