# A lost source that is no longer in the line-up keeps its channel from ending

**Found by** an independent test of the operator's tools.

**How it shows.** List `sources: {main: [a], backup: [b]}`, and kill `backup`. Replace it with `spare: [b]` in the line-up, and start that. `hitless status` shows no risk. Stop `spare` and `main` cleanly.
Viewers get `unavailable` instead of `ended`, and `off_air` is raised. A next programme that starts within the minute ends in the same way. The same happens if `backup` and its dead relay are only removed from the file.
With no line-up, the first case ends. docs/routing.md says that a lost source is forgotten when a new one replaces it, and docs/line-up.md that taking a retired relay out lets a channel end.

**Cause.** `Table.arrive` (internal/core/route) lets no newcomer replace a lost source of a listed channel, and `Router.Relist` does not forget the losses of names that an edit drops. The manual's remedy, to publish under the old name, is now refused by the line-up.

**Fix.** A relay whose new line-up drops a lost source marks its [last word](../last-words.md) as replaced, for the whole mesh. So does the ingress of one that is lost after such an edit. A relay whose file is merely older does neither.

**Tests.** `TestAChannelEndsOnceItsLostSourceHasBeenReplacedInTheLineup` in `test/e2e`; `TestOnlyAnEditOfTheLineupRetiresALostSource` in `internal/core`.

**Cost.** None.
