package record

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/check/meshtest"
)

// Two recorders share a folder. One is killed, and then the other's relay. The first comes back, and serves it all.
func TestRecordersThatDieInTurnLoseNothing(t *testing.T) {
	m, folder := meshtest.Start(t, "in-a in-b"), t.TempDir()
	address, claim, err := localmesh.ReserveAddr()
	must(t, err)
	defer claim.Close()
	admin, claim, err := localmesh.ReserveAddr()
	must(t, err)
	defer claim.Close()
	first := []string{"record", "--relay", m.Relay("a").URL(), "--to", folder, "--listen", address, "--admin", admin, news}
	a := m.Hitless("first", first...)
	m.Hitless("second", "record", "--relay", m.Relay("b").URL(), "--to", folder, news)
	encoder := ffmpegtest.Command(t, "-re -f lavfi -i testsrc2=s=160x90:r=25 -f lavfi -i sine=r=48000 -c:v libx264 -preset ultrafast -threads 1 -g 25 -sc_threshold 0 -c:a aac -f mpegts -")
	publisher := m.Command("publish", "--relay", m.Relay("in").URL(), "--group", "1s", news)
	publisher.Stdin, err = encoder.StdoutPipe()
	must(t, err)
	m.Exec("encoder", encoder)
	m.Exec("publisher", publisher)

	fetch := func(url string) string {
		answer, err := http.Get(url)
		if err != nil {
			return ""
		}
		defer answer.Body.Close()
		body, err := io.ReadAll(answer.Body)
		if err != nil || answer.StatusCode != http.StatusOK {
			return ""
		}
		return string(body)
	}
	get := func(link string) string { return fetch("http://" + address + "/hls/" + news + "/" + link) }
	var items []item
	await := func(groups int) {
		meshtest.Eventually(t, func() error {
			if items = parse(get(linkIn(get("index.m3u8?window=1h"), "video.list"))); len(items) < groups {
				return fmt.Errorf("%d groups are listed", len(items))
			}
			return nil
		})
	}
	saved := func() int {
		files, err := filepath.Glob(folder + "/*/*/video/*" + groupSuffix)
		must(t, err)
		return len(files)
	}
	await(2)
	listed := items
	a.Kill()
	missed := saved() + 3
	meshtest.Eventually(t, func() error {
		if saved() < missed {
			return fmt.Errorf("the second recorder has saved %d groups", saved())
		}
		return nil
	})
	m.Hitless("first again", first...)
	meshtest.Eventually(t, func() error {
		if metrics := fetch("http://" + admin + "/metrics"); !regexp.MustCompile(`record_groups_total\S+ ([4-9]|\d\d)`).MatchString(metrics) {
			return fmt.Errorf("the first is not recording again:\n%s", metrics)
		}
		return nil
	})
	m.Relay("b").Kill()
	await(saved() + 3)

	if !slices.ContainsFunc(items, func(it item) bool { return it.link == listed[len(listed)-1].link }) {
		t.Errorf("it listed %v, and now %v", listed, items)
	}
	movie := get(items[0].init)
	for _, it := range items {
		movie += get(it.link)
	}
	if pictures := ffmpegtest.Decode(t, []byte(movie))[0]; pictures != 25*len(items) {
		t.Errorf("%d pictures in %+v", pictures, items)
	}
}
