package feed

import "slices"

// AskedByPeer reports whether another relay wants the feed, be it only for its progress.
func (f *Feed) AskedByPeer() bool {
	return slices.ContainsFunc(f.requesters, func(r *requester) bool { return r.link != nil })
}
