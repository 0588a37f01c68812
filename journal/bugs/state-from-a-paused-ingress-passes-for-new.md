# State that lay at a paused ingress passes for new

**Found by** the sweep with events, at seed 8303748.

**How it showed.** A source's ingress woke from a pause of 1 s. Viewers who had the partner's score 159 got 157 and 158 again.

**Cause.** A change of state was dated by when the ingress read it.

**Fix.** What an ingress reads in the first 0.2 s after a pause is dated from the pause's start, and so is its word that the state stands (`readUpTo` in `core/ingress`).

**Test.** `TestStateThatLayAtAPausedIngressDoesNotPassForNew` in `internal/check/sim`.

**Cost.** After a failover to such a source, its latest value can wait up to 0.5 s more.
