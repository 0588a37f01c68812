package record

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/record/store"
)

// copyOf opens a copy of a folder, since a recorder may write to its store.
func copyOf(t *testing.T, folder string) store.Store {
	place := t.TempDir()
	must(t, os.CopyFS(place, os.DirFS(folder)))
	must(t, filepath.WalkDir(place, func(name string, _ fs.DirEntry, _ error) error { return os.Chtimes(name, unix, unix) }))
	s, err := store.Open(place, store.S3{})
	must(t, err)
	return s
}

// testdata/released is what the first release saved and served, as real processes: a programme in English and French with an
// advert break, an outage, and one in German at another sample rate. It must never be made anew.
func TestARecordingOfTheFirstReleaseOpensWholeUnderTheSameURLs(t *testing.T) {
	var served struct {
		Now       int64
		Span      string
		Playlists map[string]string // by link
		Files     map[string]string // the start of each one's SHA-256
	}
	text, err := os.ReadFile("testdata/released/served.json")
	must(t, err)
	must(t, json.Unmarshal(text, &served))
	// That release gave ffmpeg the English sound with 8,000 ticks a second, under links that said 16,000.
	misscaled := regexp.MustCompile(`_t16000.*aef5643d|aef5643d_16000`).MatchString
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Unix(served.Now, 0).AddDate(50, 0, 0)))
		r := start(t, copyOf(t, "testdata/released/store"), 0)
		for link, want := range served.Files {
			if got := fmt.Sprintf("%x", sha256.Sum256([]byte(r.get(link)))); !strings.HasPrefix(got, want) && !misscaled(link) {
				t.Errorf("%s has other bytes", link)
			}
		}
		home := regexp.MustCompile(`\?at=\d+`) // any number of a header's page will do
		for link, want := range served.Playlists {
			if got := r.get(link); home.ReplaceAllString(got, "") != home.ReplaceAllString(want, "") {
				t.Errorf("%s is\n%s\nand was\n%s", link, got, want)
			}
		}
		index, offered := r.get("index.m3u8?"+served.Span), []string(nil)
		for line := range strings.Lines(strings.ReplaceAll(index, `URI="`, "\n")) {
			if strings.Contains(line, ".list.m3u8") {
				for _, it := range parse(r.get(strings.Trim(line, "\"\n"))) {
					offered = append(offered, it.link)
				}
			}
		}
		for link := range served.Files {
			if strings.Contains(link, groupSuffix) && !strings.Contains(link, "_t") && !slices.Contains(offered, link) {
				t.Errorf("no playlist of the index has %s:\n%s", link, index)
			}
		}
	})
}

// That release listed the programme's copy in place of the slate's, however much later it was saved.
func TestARunOfTheFirstReleaseListsTheCopiesThatItDid(t *testing.T) {
	story(t, 0, func(t *testing.T, m *memory, a *rig, src *source, began time.Time) {
		b := start(t, m, 0)
		src.play(t, 4*s, a, b)
		src.name = client.Slate
		src.play(t, period, a)
		src.name = "main"
		late, all := src.group(t, "video"), between(began, time.Now())
		time.Sleep(10 * s)
		late.Age += 10 * s
		b.channel.Group("video", late)
		time.Sleep(outageWait)
		key := a.channel.runs.key(0)
		text, err := m.Get(t.Context(), key)
		must(t, err)
		must(t, m.Put(t.Context(), key, regexp.MustCompile(`,"stated":\d+`).ReplaceAll(text, nil)))
		if r := start(t, m, 0); r.shape(r.list("video", all)) != "mmm" {
			t.Errorf("the recording is %s", r.shape(r.list("video", all)))
		}
	})
}
