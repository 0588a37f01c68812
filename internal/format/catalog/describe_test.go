package catalog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// A relay describes the header that comes with a group, which any source may have written.
// The seeds are ffmpeg's, one for each codec.
func FuzzDescribe(f *testing.F) {
	seeds, _ := filepath.Glob("testdata/*.mp4")
	for _, path := range seeds {
		segment, _ := os.ReadFile(path)
		if r, err := Describe(segment); err != nil || r.Format() == "" {
			f.Fatalf("%s: %+v, %v", path, r, err)
		}
		f.Add(segment)
	}
	f.Fuzz(func(t *testing.T, segment []byte) {
		r, err := Describe(segment)
		if err != nil {
			return
		}
		track, _ := r.MP4()
		rebuilt, err := fmp4.Init(track)
		if err != nil {
			t.Fatal(err)
		}
		if again, err := Describe(rebuilt); err != nil || again.Format() != r.Format() {
			t.Errorf("%q was rebuilt as %q: %v", r.Format(), again.Format(), err)
		}
	})
}
