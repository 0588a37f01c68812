# A moment's packet loss leaves a stock viewer dark for good

**Found by** an independent test of the fixes.

**How it showed.** A stock viewer on TLS has a line that loses 2% of its packets for 2 s, and none before or after. From then on it gets `unavailable` again and again, and almost no group (P4). These are the groups that five such viewers got in a minute, of about 130. None was stale.

| Line | Budget | With the loss | Without it | dcde4000, with it |
|---|---|---|---|---|
| 3.4 times the bitrate, 150 ms | 3 s | 15 | 116 | 99 |
| 2.7 times, 80 ms | 3 s | 14 | 96 | 98 |
| 1.43 times, 200 ms | 4 s | 20 | 112 | 94 |

**Cause.** `stream.confirm` in `internal/transport/qmux/confirm.go` writes no FIN in [the budget's last round trip](slow-host-gives-stock-viewers-stale-groups.md) if `Progress().Lost > 0`. That count covers the connection's whole life. On these lines every group is confirmed in that last round trip, so each is sent in full and then reset.

**Fix.** That rule was undone. The first and last lines then got 125 and 112 groups.

**Cost.** An end that is lost at the last moment can again be a round trip over the budget.

**Test.** `TestALostPacketCostsAStockViewerNoLaterGroup`, in `internal/check/world`.
