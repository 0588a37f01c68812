package grouping

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/mpegts"
)

// receiveTS is the manual's receiver of MPEG-TS.
func receiveTS(t *testing.T, input []byte, recipe string) []*recorder {
	t.Helper()
	raw, _ := ffmpegtest.Filter(t, input, "-f data -i -"+ffmpegtest.Recipe(t, "RAW")+"-")
	var mended bytes.Buffer
	if err := mpegts.Mend(&mended, bytes.NewReader(raw), 0, slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	movie, _ := ffmpegtest.Filter(t, mended.Bytes(), "-loglevel fatal"+ffmpegtest.Recipe(t, "TS")+"-i -"+ffmpegtest.Recipe(t, "UNWRAP")+ffmpegtest.Recipe(t, recipe)+"-")
	tracks, _, err := cut(movie, 2*time.Second)
	if !errors.Is(err, fmp4.ErrCutOff) {
		t.Fatal(err)
	}
	return tracks
}

func TestTheRecipesPassOverSoundThatIsIdle(t *testing.T) {
	t.Parallel()
	const packetSize, secondSound = 188, 258
	var input []byte
	for packet := range slices.Chunk(feed(t, "96x64", 7, 1000, "-map 0 -map 1 -map 1 -c:a mp2 -f mpegts"), packetSize) {
		if int(packet[1]&0x1f)<<8|int(packet[2]) != secondSound {
			input = append(input, packet...)
		}
	}
	for _, recipe := range []string{"COPY", "RECODE"} {
		if tracks := receiveTS(t, input, recipe); len(tracks) != 2 || len(tracks[0].lacks(3))+len(tracks[1].lacks(3)) > 0 {
			t.Errorf("$%s: %d tracks, and the last lacks groups %v", recipe, len(tracks), tracks[len(tracks)-1].lacks(3))
		}
	}
}

func TestTheRecipesFollowSoundToAnotherPID(t *testing.T) {
	t.Parallel()
	input := append(feed(t, "96x64", 6, 1000, "-c:a mp2 -f mpegts"), feed(t, "96x64", 7, 1006, "-c:a mp2 -streamid 1:300 -tables_version 1 -f mpegts")...)
	if audio := receiveTS(t, input, "COPY")[1]; len(audio.lacks(6)) > 0 {
		t.Errorf("the sound lacks groups %v", audio.lacks(6))
	}
}

func TestTheRecipesPublishNoGroupThatLostADatagram(t *testing.T) {
	t.Parallel()
	input := lose(feed(t, "320x180", 9, 1000, "-c:a mp2 -f mpegts"), func(picture, part int) bool { return picture == 100 && part >= 3 && part < 10 })
	if tracks := receiveTS(t, input, "COPY"); !slices.Equal(tracks[0].lacks(4), []uint64{2}) || len(tracks[1].lacks(4)) > 0 {
		t.Errorf("the picture lacks groups %v, and the sound %v", tracks[0].lacks(4), tracks[1].lacks(4))
	}
}

// Each segment's continuity counters start at 0, which ffmpeg takes for a loss within the picture before.
func TestTheRecipesLoseNoPictureAtASplice(t *testing.T) {
	pictures := func(t *testing.T, options string) {
		var input []byte
		for from := 1000.0; from < 1010; from += 2 {
			input = append(input, feed(t, "96x64", 2, from, "-c:a mp2 -f mpegts "+options)...)
		}
		if video := receiveTS(t, input, "COPY")[0]; len(video.groups) < 4 {
			t.Errorf("only %d groups were made", len(video.groups))
		} else if got := len(slices.Concat(video.groups[:4]...)); got != 200 {
			t.Errorf("four groups have %d pictures of 200", got)
		}
	}
	t.Run("marked", func(t *testing.T) { pictures(t, "-mpegts_flags +initial_discontinuity") })
	t.Run("unmarked", func(t *testing.T) { pictures(t, "") })
}

func TestTheLastReleasesServiceReceivesAsTheManualDoes(t *testing.T) {
	settings, err := os.ReadFile("../../../test/e2e/testdata/publish-ae1f77f5.env")
	if err != nil {
		t.Fatal(err)
	}
	words := func(text string) string {
		return strings.Join(strings.Fields(strings.NewReplacer(`\`, "", "'", "").Replace(text)), " ")
	}
	if want := words("ffmpeg -f data -i udp://0.0.0.0:5000" + ffmpegtest.Recipe(t, "RAW") + "- | /usr/bin/hitless mend | ffmpeg" +
		ffmpegtest.Recipe(t, "TS") + "-i -" + ffmpegtest.Recipe(t, "UNWRAP") + ffmpegtest.Recipe(t, "COPY")); !strings.Contains(words(strings.ReplaceAll(string(settings), "-nostdin -v warning", "")), want) {
		t.Errorf("publish.env lacks %s", want)
	}
}

func TestAnEncoderStartsOnTheSecondThatItsRecipeNames(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../../docs/publishing.md")
	if err != nil {
		t.Fatal(err)
	}
	asked := time.Now()
	out, err := exec.Command("sh", "-c", string(regexp.MustCompile(`(?m)^START=.*`).Find(page))+"\necho $START").Output()
	if err != nil {
		t.Fatal(err)
	}
	seconds, _ := strconv.ParseInt(strings.TrimSpace(string(out)), 10, 64)
	if start := time.Unix(seconds, 0); seconds%2 != 0 || start.Before(asked) || start.After(time.Now()) {
		t.Errorf("the line ran from %v to %v, and gave %v", asked, time.Now(), start)
	}
}

// lines passes on what is logged.
type lines chan string

func (l lines) Write(p []byte) (int, error) {
	l <- string(p)
	return len(p), nil
}

func TestInputThatDoesNotBeginIsLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, encoder := io.Pipe()
		time.AfterFunc(time.Minute, func() { encoder.Close() })
		log := make(lines, 10)
		if AwaitInput(bufio.NewReader(in), slog.New(slog.NewTextHandler(log, nil))) || len(log) != 1 || !strings.Contains(<-log, "has not begun") {
			t.Error("there was input, or not one warning")
		}
	})
}

// $UNWRAP garbles the times of an encoder whose time base is its frame rate.
func TestTheRecipesThatMakeKeyframesWorkBehindAReceiver(t *testing.T) {
	input := feed(t, "64x64", 9, 50.3, "-map 0 -map 1 -map 1 -f mpegts")
	for _, recipe := range []string{"LADDER", "LANGUAGES"} {
		for _, keys := range []string{"", "-force_key_frames source"} {
			options := ffmpegtest.Recipe(t, "TS") + "-i -" + ffmpegtest.Recipe(t, "UNWRAP") + ffmpegtest.Recipe(t, recipe) + keys + " -preset ultrafast" + ffmpegtest.Recipe(t, "MP4")
			movie, _ := ffmpegtest.Filter(t, input[len(input)/10/188*188:], "-loglevel fatal"+options+"-")
			tracks, _, err := cut(movie, 2*time.Second)
			for _, track := range tracks {
				if !errors.Is(err, fmp4.ErrCutOff) || !slices.Equal(track.seqs, []uint64{26, 27, 28}) {
					t.Errorf("%s %s: %s has groups %v, and the end was %v", recipe, keys, track.name, track.seqs, err)
				}
			}
		}
	}
}
