# One source at two relays passes for a pair

**Found by** a tester of the operator's tools.

**How it showed.** While a lone source moved, or published on both sides of a cut, `hitless status` and the metrics showed no `no_standby`. An operator who then stopped it for maintenance ended the channel.

**Cause.** The alarm counted routes.

**Fix.** It counts names, as routing does.

**Test.** `TestOneSourceAtTwoIngressesIsNoPair` in `internal/daemon/admin`.

**Cost.** Two encoders that share a name raise the alarm. `hitless_sources` still counts connections.
