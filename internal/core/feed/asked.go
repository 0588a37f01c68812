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

// Outlets names the link, as "from>to", of each requester that is sent the media. One at this relay has "".
func (f *Feed) Outlets() (links []string) {
	for _, r := range f.requesters {
		if r.want.Carry && r.link != nil {
			links = append(links, f.hops[0]+">"+r.link.peer)
		} else if r.want.Carry {
			links = append(links, "")
		}
	}
	return links
}

// Slowed reports whether a requester has found that link too slow.
func (f *Feed) Slowed(link string) bool {
	return link != "" && slices.ContainsFunc(f.requesters, func(r *requester) bool { return r.want.Behind == link })
}
