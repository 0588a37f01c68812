package feed

import "slices"

// AskedByPeer reports whether another relay wants the feed, be it only for its progress.
func (f *Feed) AskedByPeer() bool {
	return slices.ContainsFunc(f.requesters, func(r *requester) bool { return r.link != nil })
}

// Behind names a link that is too slow for a local source's viewers, or returns "".
func (f *Feed) Behind() string {
	if len(f.requesters) == 0 {
		return ""
	}
	return f.asked.Behind
}
