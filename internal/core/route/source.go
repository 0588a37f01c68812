package route

// SourceID tells sources apart within a channel.
type SourceID struct{ Ingress, Name string }

// SourceID returns the source that the route leads to.
func (r Route) SourceID() SourceID { return SourceID{r.Ingress(), r.Source} }
