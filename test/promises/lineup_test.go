package promises

import (
	"fmt"
	"os"
	"path/filepath"
)

// list gives the relays, before they start, a line-up that names each channel's sources and tracks. It states no period.
func (w *world) list(channels []channel) {
	path, text := filepath.Join(w.t.TempDir(), "mesh.yaml"), "relays:\n"
	for _, r := range w.mesh.Relays() {
		text += "  " + r.Name + ":\n"
		r.Args = append(r.Args, "--config", path)
	}
	text += "channels:\n"
	for _, c := range channels {
		text += fmt.Sprintf("  - match: %s\n    sources: {main: %s, backup: %s}\n    tracks:\n", c.name, w.layout.main, w.layout.backup)
		for track := range c.tracks() {
			text += fmt.Sprintf("      %s: %[1]s\n", track)
		}
	}
	w.must(os.WriteFile(path, []byte(text+"...\n"), 0o600))
}
