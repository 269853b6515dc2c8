# A17. Clients that read promptly were cut off when many were owed one heavy block

**State:** fixed

**Found by.** A second reader, attacking the fixes of [A2](A2-a-block-that-no-client-can-get.md) and [A8](A8-cut-off-behind-a-long-block.md).

**How it showed.** By reading, and then in a test of what is queued. A server hangs up on an agency's fullest clients once they hold 32 MiB between them.
Three plain copies of a block of 12 MiB are more than that, and so are the pieces for 22 clients.

**Cause.** Room was counted for each link, and never for the agency.

**Fix.** A block of over 512 KiB goes in pieces if, sent whole, it would leave more than 16 MiB queued for the agency's clients. Eight of them are sent pieces at a time.

**Cost.** The others wait their turn, and pieces are not packed. Dozens of clients that each leave a megabyte of shorter blocks unread are still cut off.

**Tests.** `many_clients_of_one_agency_get_one_heavy_block_and_none_is_cut_off`.

**Attacked.** By reading. A client takes pieces of a block of any length, and nothing is queued between the check for room and the sending, so both choose pieces alike. Nothing was found.
