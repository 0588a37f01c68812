package viewer

import "slices"

// Channels appends to an empty list those that the viewer watches or waits for. Previews are left out.
func (v *Viewer) Channels(list []string) []string {
	if v.Preview != "" {
		return list
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.awaits != "" {
		list = append(list, v.awaits)
	}
	for _, sub := range v.subs {
		if channel := sub.Track().Channel; !slices.Contains(list, channel) {
			list = append(list, channel)
		}
	}
	return list
}

// await notes that the viewer is being told that a channel is unavailable. It has no subscription until it asks again.
func (v *Viewer) await(channel string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.awaits = channel
}
