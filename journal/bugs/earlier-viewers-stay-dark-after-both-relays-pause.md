# After both relays of a pair pause, half of their viewers stay dark (open)

**Found by** the check of the promises from outside. It came with [the room to move](crowded-relays-pause-breaks-the-three-seconds.md).

**How it shows.** 6,000 viewers are offered to two relays of two cores, which admit 2,000. Both pause for 16 s, and one wakes. It serves 1,011 of those and 1,000 newcomers.
The other 989 get nothing in the next 24 s, while its cores are a fifth busy.

**Cause.** Not traced. It seems to [keep room at its paused twin](newcomers-are-refused-for-a-twin-that-is-not-there.md), and gives earlier viewers no preference. No fix has been tried, and it has no marked test of its own yet.
