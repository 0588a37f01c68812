package content

import (
	"github.com/pion/opus"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// volume is that of one block of sound.
type volume int

const (
	faint volume = iota // or unreadable
	silent
	loud
	tone // of an unknown level. Dither seems so now and then.
)

// sound is empty if a group's blocks are silent, and lively if some are loud or most are a tone.
type sound struct {
	hear   func(block []byte) volume
	blocks [tone + 1]int // by volume
}

const (
	// loudBlocks is about 0.2 s. The rest of such a group is not decoded, which saves nine tenths of the work.
	loudBlocks = 10
	// settling is how many blocks a decoder may then get wrong.
	settling = 3
)

func (s *sound) add(sample fmp4.Sample) {
	if s.blocks[loud] < loudBlocks {
		s.blocks[s.hear(sample.Data)]++
	}
}

func (s *sound) end() (media.Content, uint8) {
	n := s.blocks
	switch clear(s.blocks[:]); {
	case n[faint]+n[loud]+n[tone] <= settling && n[silent] > settling:
		return media.Empty, 0
	case n[loud] == loudBlocks, n[tone] > max(loudBlocks, 4*(n[faint]+n[silent])):
		return media.Lively, 0
	}
	return media.Unclear, 0
}

// The mean squares of -80 and -50 dBFS.
const silentPower, loudPower = 1e-8, 1e-5

// opusEar returns what judges a stream's blocks of Opus, in mono or stereo.
func opusEar() func([]byte) volume {
	const rate, channels, longest = 48_000, 2, 5760
	decoder, _ := opus.NewDecoderWithOutput(rate, channels) // it fails only for other rates and counts
	pcm := make([]float32, channels*longest)
	return func(block []byte) volume {
		n, err := decoder.DecodeToFloat32(block, pcm)
		if err != nil || n == 0 {
			return faint
		}
		var sum float32
		for _, x := range pcm[:channels*n] {
			sum += x * x
		}
		switch power := sum / float32(channels*n); {
		case power < silentPower:
			return silent
		case power > loudPower:
			return loud
		}
		return faint
	}
}
