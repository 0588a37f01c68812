# The packaged recorder and output stop after a day, and nothing warns of an expiry

**Found by** a review of the design.

**How it showed.** Their settings said to use `hitless token --watch`, which lasts a day. No metric showed any token's end, and a pair's tokens tend to end together.

**Fix.** The settings ask for a year. A relay has a metric for its sources' tokens that are near their end, a recorder and an output have it for their own, and `HitlessTokenExpiring` alerts on it. Near is 14 days, or a quarter of the token's life, so that an event's short token raises no alarm from its start. A relay can't tell a service from a viewer, whose tokens expire all the time.

**Tests.** `TestARelayTellsOfASourcesTokenThatIsNearItsEnd`, and packaging/alerts_test.yaml. **Cost:** a walk over the sessions at each scrape.
