# Removing a relay ends the HLS sessions that began there

**Found by** an independent test of the operator's tools.

**How it showed.** A relay was drained and taken out of the mesh file, as the runbook says. Players that had moved to its neighbours got 401, with hours of their sessions left.

**Cause.** A session was only the word of the relay that sealed it, and a removed relay's word counts for nothing.

**Fix.** A session holds its token. One from a removed relay stands if the token's own signature bears it out: the channel, the id, and an end no later than the token could have had.
So a removed relay can make nothing that the token's holder could not have got. `revoked-relays` still ends them all.

**Test.** `TestARemovedRelaysSessionsLastOnlyAsFarAsTheirTokensBearThemOut`, with eight that must be refused.

**Cost.** A session is about 350 bytes longer, which takes a playlist from 7 to 11 KB, and whoever has it can read the token. So a token that allows more than watching at or under the channel's path, or is over 1 KB, is left out, and its sessions end as before.

**What failed.** At first any viewer's token was put in. An independent test of the fix showed that a player which an app gave only the session could then watch every channel of the app's token.

**Not chosen.** To keep the sessions that a relay had already seen. Removal is how the released manual revokes a relay, and a thief could have shown it forged ones beforehand.
