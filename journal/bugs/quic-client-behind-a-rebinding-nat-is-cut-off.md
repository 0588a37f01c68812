# A QUIC client that is sending is cut off when its NAT gives it a new address

**Found by** `TestStreamsCrossABadLineUnchangedAndACutOneNeverFinishes`, which failed 5 times in 60.

**How it showed.** The client got a stateless reset. The first guess was a reset for a damaged or retired connection ID, and was wrong: the server had closed the connection, after 33 losses of one byte in a row (`maxRepairs`).

**Cause.** The server moves to a new address only once the client has answered a challenge there. Until then its acknowledgements went to the old one.
A trace showed seconds in which every data packet was lost while the client's acknowledgements still came. The inference is that the client's congestion window was full, which holds back its answer but not its acknowledgements.

**Fix.** A challenge carries an acknowledgement, within the threefold limit. The usual one stays due, so a forged address takes nothing from the real client.

**Tests.** That test then passed 200 times in 200. `TestAClientAtANewAddressIsAcknowledgedThereBeforeItAnswers` in `internal/transport/quic/state` fails every time without the fix.

**Cost.** A few bytes in each challenge.
