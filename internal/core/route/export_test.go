package route

// FreshPlan is Plan without its cache.
func (t *Table) FreshPlan(channel string) []Route { return routes(t.plan(t.channels[channel])) }

// Detour searches as a shard does.
func (t *Table) Detour(r Route, shun []Route) (Route, bool) {
	return new(Finder).Detour(t.Snapshot(), new(t.Listing(r.Channel, true)), r, shun)
}
