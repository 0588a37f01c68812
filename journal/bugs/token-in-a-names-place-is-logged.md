# A token in a channel's place reaches logs and metrics, and a source can be named `slate`

**Found by** an independent test of the guards.

**How it showed.** A token that slipped into a list of channels was published as one, and was then whole in logs and on every admin port. An ordinary source named `slate` was taken for the slate, and so had a false bitrate in HLS.

**Cause.** Only a URL's path was checked for a token, and the name was not reserved.

**Fix.** The commands, the Go library and the relay each refuse a token as any name, and `slate` as a source's.

**Test.** `TestATokenInANamesPlaceIsNeverLoggedOrShown`. **Cost:** a source of that name must be renamed.
