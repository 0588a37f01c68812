# A player's further connection is refused at its hello

**Found by** `bench/hls`, with 800 players of parts joining one core.

**How it showed.** A browser opens up to four connections for a player, some long after the index. While the queue of handshakes was over 4 s long, one was refused like a newcomer's. hls.js does not retry that, and with no steering it stopped.

**Cause.** A stock hello says nothing of its purpose, so those who played shared a queue with everybody new.

**Fix.** A listener remembers for 30 to 60 s the addresses from which it has allowed a request. Their stock hellos have a queue of their own, with 9 s of patience. While its wait is over 4 s other stock hellos are refused, since each may bring three more. Without that rule a rush at ten times the relay's rate had 5,102 of 9,003 further connections refused, and with it none.

A session ticket would have been the simpler sign, but a browser uses each once and opens its connections together.

**Tests.** `TestAPlayersFurtherConnectionDoesNotWaitBehindNewcomers` and `TestARushOfPlayersLeavesTurnsForTheirFurtherConnections`, in `internal/transport`.

**What is left.** A relay that is short of open files still refuses it. Newcomers behind a player's NAT share its queue.
