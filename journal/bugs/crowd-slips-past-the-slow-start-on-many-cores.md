# On many cores a crowd slips past the slow start, and overfills the port

**How it showed.** 200 viewers asked at once, on a port that carries 101. With 32 threads, 101 to 109 got in, in about one run of five. With one thread it was 83 or 84.

**Found by** CI, in which `TestACrowdWithSoundDoesNotOverfillThePort` failed once.

**Cause.** A turn asked the slow start under the meter's lock, let the lock go, and took it again for its seat. A turn on each core could pass on the same figure, so the first step was 49 viewers where 34 were meant.
The load passed for one that the port had carried, and the probes of so full a port all failed alike.

**Fix.** Both are decided under one lock. It costs nothing. 450 runs on 1, 8 and 32 threads then admitted 83 or 84.

The subscriptions of a session that reads nothing slipped past its bound in the same way, to 35% of the room where 25 were meant. They now ask one at a time.

**Test.** `TestTurnsOnManyCoresDoNotSlipPastTheSlowStartTogether`, in `internal/session/admit`.
