package hls

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/hitless/hitless/internal/format/catalog"
)

func TestAPlayerKeepsItsLanguageAtARelayThatNamesItDifferently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := newRelay(), newRelay()
		sound := second.catalog.Audio.Renditions
		english := sound["audio"]
		english.Language = "eng"
		sound["audio"], sound["audio-deu"] = english, sound["audio"]
		play(100, 104, "main", first, second)
		list := first.join(t, "audio")
		equal(t, strings.Contains(first.get(list).Body.String(), "\naudio.104"), true)
		moved := second.get(list)
		expect(t, moved, http.StatusOK, "Cache-Control", "no-store")
		segment := segmentLinks.FindString(moved.Body.String())
		equal(t, strings.HasPrefix(segment, "audio~in~deu."), true)
		expect(t, second.get(segment), http.StatusOK)
		expect(t, second.get("audio.list.m3u8?lang=fra"), http.StatusNotFound)
		expect(t, second.get("junk~in~deu.list.m3u8"), http.StatusNotFound)
	})
}

func TestMainSoundThatNoSourceHasIsStillTheDefault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay()
		r.catalog.Audio = catalog.Section{
			Renditions: map[string]catalog.Rendition{"audio-deu": r.catalog.Audio.Renditions["audio"]},
			Main:       catalog.Main{Track: "audio", Language: "eng"},
		}
		go r.get(indexFile)
		synctest.Wait()
		r.run(100, 106, "video", "audio-deu")
		index := r.get(indexFile).Body.String()
		if !strings.Contains(index, `NAME="audio",DEFAULT=YES,AUTOSELECT=YES,LANGUAGE="en"`) || !strings.Contains(index, `NAME="audio-deu",DEFAULT=NO`) {
			t.Fatal(index)
		}
		r.samples(t, "audio")
	})
}
