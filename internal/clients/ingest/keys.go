package ingest

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/yamlfile"
)

// A Key is a short name for a token, for encoders that cut long stream ids.
// An ingest's key file is a YAML list of them.
type Key struct {
	Key     string  `yaml:"key"`
	Channel string  `yaml:"channel"`
	Source  string  `yaml:"source,omitempty"`
	Cost    *uint32 `yaml:"cost,omitempty"`
	Finish  bool    `yaml:"finish,omitempty"` // as an order's finish, which says when to turn it on
	Token   string  `yaml:"token"`
}

// A key has 100 random bits. One that was cut short is still known for a key, and so is never logged.
const keyPrefix, keyLength = "hlk0", 24

var isKey = regexp.MustCompile(`^` + keyPrefix + `[A-Za-z0-9]*$`).MatchString

// AddKey appends k to a key file under a new key, and returns that. It does not replace the
// file, which would change its owner, and hide the key from a container that mounts the file alone.
func AddKey(path string, k Key) (string, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return "", err
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", path, err)
	}
	text, err := io.ReadAll(file)
	if err != nil {
		return "", err
	}
	k.Key = (keyPrefix + rand.Text())[:keyLength]
	more, err := continuation(path, text, k)
	if err != nil {
		return "", err
	}
	if _, err := file.Write(more); err != nil {
		return "", errors.Join(err, file.Truncate(int64(len(text))))
	}
	return k.Key, file.Sync()
}

// continuation returns what to append to a key file's text, so that it holds k and all that it did.
func continuation(path string, text []byte, k Key) ([]byte, error) {
	want, err := parseKeys(path, text)
	if err != nil {
		return nil, err
	}
	entry, err := yaml.Marshal([]Key{k})
	if err != nil {
		return nil, err
	}
	k.Channel = media.CleanPath(k.Channel)
	want[k.Key] = k
	// A list that is indented, in brackets or ended by dots can go on only in a new document.
	for _, joint := range []string{"\n", "\n---\n"} {
		more := append([]byte(joint), entry...)
		if got, _ := parseKeys(path, slices.Concat(text, more)); reflect.DeepEqual(got, want) {
			return more, nil
		}
	}
	return nil, fmt.Errorf("%s could not be read with a key added; save it as a plain YAML list in UTF-8", path)
}

var quoted = regexp.MustCompile("`[^`]*`")

func readKeys(path string) (map[string]Key, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseKeys(path, text)
}

func parseKeys(path string, text []byte) (_ map[string]Key, err error) {
	var list []Key
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	for err == nil {
		var part []Key
		err = decoder.Decode(&part)
		list = append(list, part...)
	}
	if !errors.Is(err, io.EOF) {
		if line, advice := yamlfile.Slip(text); line > 0 {
			return nil, fmt.Errorf("%s:%d: %s", path, line, advice)
		}
		return nil, fmt.Errorf("%s: %s", path, quoted.ReplaceAllString(err.Error(), "a value")) // which may be secret
	}
	keys := map[string]Key{}
	for i, k := range list {
		k.Channel = media.CleanPath(k.Channel)
		switch _, twice := keys[k.Key]; {
		case !isKey(k.Key) || len(k.Key) != keyLength || k.Channel == "" || k.Token == "":
			return nil, fmt.Errorf("%s: entry %d needs a key, a channel and a token, as 'hitless token --stream-key' writes them", path, i+1)
		case twice:
			return nil, fmt.Errorf("%s: entry %d repeats a key", path, i+1)
		}
		keys[k.Key] = k
	}
	return keys, nil
}

// A keyFile follows the file at its path. While that can't be read, the last good keys stand.
type keyFile struct {
	path string

	mu      sync.Mutex
	keys    map[string]Key
	changed time.Time
	size    int64
}

// refresh returns the error of each version of the file once.
func (f *keyFile) refresh() error {
	if f.path == "" {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	changed, size := time.Time{}, int64(-1)
	if info, err := os.Stat(f.path); err == nil {
		changed, size = info.ModTime(), info.Size()
	}
	if changed.Equal(f.changed) && size == f.size {
		return nil
	}
	f.changed, f.size = changed, size
	keys, err := readKeys(f.path)
	if err == nil {
		f.keys = keys
	}
	return err
}

// resolve puts a token in the place of o's key. What the key's entry states is not the sender's to change.
func (f *keyFile) resolve(o order) (order, error) {
	if !isKey(o.secret) {
		return o, nil
	}
	f.mu.Lock()
	k, ok := f.keys[o.secret]
	f.mu.Unlock()
	switch {
	case len(o.secret) < keyLength:
		return o, fmt.Errorf("its stream key has only %d of its %d characters", len(o.secret), keyLength)
	case !ok:
		return o, errors.New("its stream key is not in this ingest's --keys")
	case o.channel != "" && o.channel != k.Channel:
		return o, errors.New("its stream key is for another channel")
	}
	o.channel, o.source, o.key, o.secret = k.Channel, cmp.Or(k.Source, o.source), k.Key, k.Token
	o.cost, o.finish = cmp.Or(k.Cost, o.cost), k.Finish || o.finish
	return o, nil
}

// finishes reports whether a sender's hang-up is its source's end. Its key may have come to say so since it connected.
func (f *keyFile) finishes(o order) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	k := f.keys[o.key]
	return o.finish || k.Finish && k.Channel == o.channel
}

// tokenFor returns the token that a connected sender's key now has, or else the one that it has had.
func (f *keyFile) tokenFor(o order) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if k, ok := f.keys[o.key]; ok && k.Channel == o.channel {
		return k.Token
	}
	return o.secret
}
