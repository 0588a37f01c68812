# A source whose relay is cut off exits as refused, though that relay takes its token

**Found by** a tester who read the publisher's code.

**How it showed.** In virtual time, two relays that both counted as cut off each rejected a token for 20 s, a minute apart, and the publisher stopped. So did one that was publishing
at a cut-off relay, once the three others that it tried had rejected it.

**Cause.** The list of relays that had rejected the token was cleared only by a relay that was not cut off. A publisher at one that is keeps trying the others, and their rejections counted.

**Fix.** Any relay that takes the channel clears the list, and no rejection counts while one has it.

**Test.** `TestRejectionsDoNotAddUpWhileARelayThatIsCutOffTakesTheToken` in `client`.

**Cost.** Such a publisher goes on asking the relays that reject it, and logs that.
