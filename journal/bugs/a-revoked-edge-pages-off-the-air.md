# A revoked edge pages "off the air", and a failing recorder pages nobody

**Found by** an independent test that ran a secured station from the manual.

**How it showed.** A pool's edge was revoked, and Prometheus went on scraping it. `HitlessChannelOffAir` fired for every channel in the line-up, though all played. A recorder whose store was gone raised no alert.

**Causes.** A relay with no link sees no source. The rules had none for `hitless_record_failing`.

**Fix.** A pool's relay with no link reports no channel's risks, since it has no source of its own to know of. `HitlessLinkDown` still fires for it. `HitlessRecorderFailing` is new.

**Tests.** `TestAPoolsRelayWithNoLinkCallsNoChannelOffTheAir`, and a case in `packaging/alerts_test.yaml`.

**Cost.** None.
