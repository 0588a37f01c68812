package record

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/clients/record/store"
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

// Its relay has the past for the sake of another viewer.
func TestALoneRecorderThatIsKilledGoesOnWhereItLeftOff(t *testing.T) {
	m, folder, other := meshtest.Start(t, "a"), t.TempDir(), t.TempDir()
	record := func(name, to string) *localmesh.Process {
		return m.Hitless(name, "record", "--relay", m.Relay("a").URL(), "--to", to, news)
	}
	first := record("first", folder)
	record("other", other)
	publishPictures(t, m)
	awaitSaved(t, folder, 2)
	first.Kill()
	left := len(numbersIn(folder))
	awaitSaved(t, other, len(numbersIn(other))+4)
	record("again", folder)
	awaitSaved(t, folder, left+6)
	meshtest.Eventually(t, func() error {
		if numbers := numbersIn(folder); numbers[len(numbers)-1]-numbers[0] >= len(numbers) {
			return fmt.Errorf("it has %v", numbers)
		}
		return nil
	})
}

func publishPictures(t *testing.T, m *meshtest.Mesh) {
	encoder := ffmpegtest.Command(t, "-re -f lavfi -i testsrc2=s=160x90:r=25 -c:v libx264 -preset ultrafast -threads 1 -g 25 -sc_threshold 0 -f mpegts -")
	publisher := m.Command("publish", "--relay", m.Relay("a").URL(), "--group", "1s", news)
	var err error
	publisher.Stdin, err = encoder.StdoutPipe()
	must(t, err)
	m.Exec("encoder", encoder)
	m.Exec("publisher", publisher)
}

func numbersIn(folder string) (numbers []int) {
	files, _ := filepath.Glob(folder + "/*/*/video/*" + groupSuffix)
	for _, file := range files {
		g, _ := parseGroup(filepath.Base(file))
		numbers = append(numbers, int(g.number))
	}
	slices.Sort(numbers)
	return numbers
}

func awaitSaved(t *testing.T, folder string, groups int) {
	meshtest.Eventually(t, func() error {
		if numbers := numbersIn(folder); len(numbers) < groups {
			return fmt.Errorf("%s has only %v", folder, numbers)
		}
		return nil
	})
}

// A relay that restarts has forgotten which language each name had. Its next programme has one sound, where the last had two.
func TestARecorderFollowsTheCatalogsLanguages(t *testing.T) {
	m, folder := meshtest.Start(t, "a"), t.TempDir()
	relay := m.Relay("a")
	m.Hitless("recorder", "record", "--relay", relay.URL(), "--to", folder, news)
	publish := func(languages ...string) *localmesh.Process {
		args := "-re -f lavfi -i testsrc2=s=160x90:r=25 -f lavfi -i sine=r=48000 -c:v libx264 -preset ultrafast -threads 1 -g 25 -sc_threshold 0 -c:a aac -map 0"
		for i, language := range languages {
			args += fmt.Sprintf(" -map 1 -metadata:s:a:%d language=%s", i, language)
		}
		encoder, publisher := ffmpegtest.Command(t, args+" -f mpegts -"), m.Command("publish", "--relay", relay.URL(), "--group", "1s", news)
		var err error
		publisher.Stdin, err = encoder.StdoutPipe()
		must(t, err)
		m.Exec("encoder "+languages[0], encoder)
		return m.Exec("publisher "+languages[0], publisher)
	}
	await := func(language string) {
		meshtest.Eventually(t, func() error {
			headers, _ := filepath.Glob(folder + "/*/*/audio*/*" + headerSuffix)
			for _, header := range headers {
				text, _ := os.ReadFile(header)
				groups, _ := filepath.Glob(filepath.Join(filepath.Dir(header), "*_"+strings.TrimSuffix(filepath.Base(header), headerSuffix)+"_*"))
				if strings.Contains(string(text), `"language":"`+language+`"`) && len(groups) > 1 {
					return nil
				}
			}
			return fmt.Errorf("no sound in %s is saved", language)
		})
	}
	first := publish("eng", "fra")
	await("fra")
	first.Kill()
	relay.Kill()
	m.Restart("a")
	publish("deu")
	await("deu")
	meshtest.Eventually(t, func() error {
		answer, err := http.Get("http://" + relay.AdminAddr + "/metrics")
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if metrics, _ := io.ReadAll(answer.Body); !regexp.MustCompile(`(?m)^hitless_subscriptions 3$`).Match(metrics) {
			return fmt.Errorf("it wants more than the catalog, the picture and one sound: %q", regexp.MustCompile(`(?m)^hitless_subscriptions.*`).FindAll(metrics, -1))
		}
		return nil
	})
}

// The recorder starts on the disk beneath its volume, which has an earlier recording.
func TestARecorderThatStartsBeforeItsVolumeIsMountedSavesThere(t *testing.T) {
	if meshtest.Binary(t); os.Getenv("IN_MOUNTS") == "" {
		if out, err := exec.Command("unshare", "--mount", "mount", "--bind", t.TempDir(), t.TempDir()).CombinedOutput(); err != nil {
			t.Skipf("no mount namespace: %v: %s", err, out)
		}
		if out, err := exec.Command("unshare", "--mount", "env", "IN_MOUNTS=1", os.Args[0], "-test.run", "^"+t.Name()+"$").CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	volume, place := t.TempDir(), filepath.Join(t.TempDir(), "the place")
	earlier, err := store.Open(filepath.Join(volume, "kept"), store.S3{})
	must(t, err)
	start(t, earlier, 0).stop()
	t.Cleanup(func() { _ = exec.Command("umount", "--lazy", place).Run() })
	m := meshtest.Start(t, "a")
	admin, claim, err := localmesh.ReserveAddr()
	must(t, err)
	defer claim.Close()
	m.Hitless("recorder", "record", "--relay", m.Relay("a").URL(), "--to", filepath.Join(place, "kept"), "--admin", admin, news)
	publishPictures(t, m)
	awaitSaved(t, filepath.Join(place, "kept"), 2)
	must(t, exec.Command("mount", "--bind", volume, place).Run())
	awaitSaved(t, filepath.Join(volume, "kept"), 2)
}
