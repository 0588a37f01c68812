package port

// Warnable is a Sink or a Puller that can pass on word of a link which is too slow. Its viewers or its source may know another relay.
type Warnable interface {
	// Behind says that a link, named "from>to", carries less than the track, and that the mesh has no way
	// round it. It is repeated, a few times a second at most, for as long as that lasts.
	Behind(link string)
}
