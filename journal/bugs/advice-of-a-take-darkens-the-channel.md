# The advice that a take gives for misaligned sources takes the channel off the air

**Found by** an independent test of the operator's tools.

**How it shows.** Take a backup whose feed is 4 s late. The command and the live page confirm it, and say to stop the other source. That leaves viewers with nothing for 20 s.

**Cause.** The relay gave one warning for any misalignment, and made the take anyway.

**Fix.** It refuses the take, says how far behind the source is, and says what stopping the other would cost. It also refuses a source that is not sending.

**Test.** `TestATakeIsRefusedUnlessViewersWillGetItsSource` in `internal/daemon/admin`.

**Cost.** A source can no longer be taken before it works. `prefer` in the line-up does that.
