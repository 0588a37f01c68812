package plan

import "strings"

// fragmentSize is what MP4 adds to a frame.
const fragmentSize = 108

// IsSound reports whether a track stands for sound. Any other stands for a picture.
func IsSound(track string) bool { return strings.HasPrefix(track, "audio") }

// Client names what a viewer plays with.
func (v *Viewer) Client() string {
	switch {
	case v.Stock:
		return "stock"
	case v.Player != "" && v.Audience.Tuned:
		return "tuned " + v.Player
	case v.Player != "":
		return v.Player
	}
	return "library"
}

// packageChannels has the sources send CMAF wherever an audience's HLS viewers may watch.
func (p *Plan) packageChannels(key string, a *Audience) error {
	for _, i := range a.channels {
		c := p.Channels[i]
		if c.CMAF = true; len(c.Tracks) > 2 || len(c.Tracks) == 2 && (IsSound(c.Tracks[0]) || !IsSound(c.Tracks[1])) {
			return p.Errorf(key, "an HLS viewer takes one track, or a picture and then its sound, as in [video, audio]; %s has %v", c.Path, c.Tracks)
		}
	}
	return nil
}
