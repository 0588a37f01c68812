# Shaka takes a cut-off relay's gap for a group's first part

**Found by** `hls/edge-cut-off` with parts, which no test ran.

**How it showed.** Every Shaka at the relay that was cut off froze for up to 5 s, and then played a group with no keyframe: 27 or 28 players of 100 in each seed (P1, P2).

**Cause.** Shaka asks for a hinted part before its group has come. Its playlist was refused, so it changed relay, but that request waited on until the number became a gap, and got an empty 200. It then took the second part from the neighbour.

**Fix.** Such a request is refused too, as soon as the relay finds itself alone. So is a blocked reload in which a gap was listed meanwhile. A cache's requests are left as they were.

**Tests.** `TestAHintedPartIsRefusedByARelayThatIsNewlyAlone`, and `TestPlayersOfPartsLoseNothingAtARelayThatIsCutOff` in virtual time. Real Shaka was not tried.

**What is left.** In three seeds there were 11 to 22 freezes. In the one that was read, Shaka's lasted up to 0.4 s and those of hls.js up to 1.5 s, since the relay needs over a second to know.
