package contract

// Warnable is a Sink that can pass on word of a link which is too slow. Its viewers may know another relay.
type Warnable interface {
	// Behind says that a link, named "from>to", carries less than the track, and that the mesh has no way
	// round it. It is repeated, a few times a second at most, for as long as that lasts.
	Behind(link string)
}

// Movable is a Puller whose source may know another relay.
type Movable interface {
	// Behind is as a Warnable's. all says that every viewer is behind such a link of this relay's own, so that a move can harm none.
	Behind(link string, all bool)
}
