# G201. Commands for a halted region filled a gateway

**State:** fixed

**Found by.** An outside check of format 8, on real processes.

**How it showed.** After 1,048,576 commands for a halted region had ended as unknown, those for sound regions were refused as `exhausted`.

**Cause.** A command stayed in the client when its caller stopped waiting, and all regions shared the room.

**Fix.** Once half of the room is taken, a client refuses commands for a stalled region. A gateway abandons a command that it has called unknown, and the client keeps only the newest 262,144 of those.
A crowded gateway does not wait another timeout for a region that has been stalled for one.

**Cost.** An abandoned command that is dropped never takes effect, which its outcome allowed.

**Tests.** `commands_for_a_halted_region_leave_room_for_those_of_a_sound_one`, `abandoned_commands_make_room_and_those_that_are_dropped_never_take_effect`.
