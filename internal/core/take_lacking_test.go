package core_test

import (
	"testing"
	"time"
)

func TestATakeHoldsThoughTheSourceLacksAnotherViewersTrack(t *testing.T) {
	m := pair(t)
	m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}, "audio-deu": {declared: true}})
	backup := m.encodeNews("in2", "backup", 5)
	m.run(5 * time.Second)
	picture, german := m.watch("edge", "news", "video"), m.watch("edge", "news", "audio-deu")
	m.run(10 * time.Second)
	m.take("in1", "backup")
	picture.mustSee(30*time.Second, "main backup")
	backup.leave(false)
	picture.mustSee(4*time.Second, "main backup main")
	m.encodeNews("in2", "backup", 5)
	picture.mustSee(30*time.Second, "main backup main backup")
	german.mustSee(0, "main")
}
