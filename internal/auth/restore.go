package auth

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
)

// Restore makes the mesh's authorities and token keys what they were when Share last copied them to one relay.
// What was added or edited in that relay's copies stays there. The originals come from the other relays, or the mesh's older files.
func (m Mesh) Restore(from string, relays []string) error {
	before, err := readCopied(m.RelayDir(from))
	if err != nil {
		return err
	}
	for _, b := range []bundle{authorities, tokenKeys} {
		c, err := m.readCopies(b, from, relays)
		if err != nil {
			return err
		}
		shared, err := c.shared(before)
		if err != nil {
			return fmt.Errorf("%s: %w", m.Path(b.file), err)
		}
		if err := writeChanged(m.Path(b.file), b.join(shared)); err != nil {
			return err
		}
	}
	return nil
}

// copies are all that is left of one bundle.
type copies struct {
	chosen, backup []entry
	relays         [][]entry
}

func (m Mesh) readCopies(b bundle, from string, relays []string) (c copies, err error) {
	if c.chosen, err = b.read(filepath.Join(m.RelayDir(from), b.file)); err != nil {
		return c, fmt.Errorf("%s of relay %s: %w", b.file, from, err)
	}
	if c.backup, err = b.read(m.Path(b.file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return c, err
	}
	for _, name := range relays {
		if own, err := b.read(filepath.Join(m.RelayDir(name), b.file)); err == nil {
			c.relays = append(c.relays, own)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return c, err
		}
	}
	return c, nil
}

// shared returns the entries that the chosen relay got from the mesh, less those that no relay has any more.
func (c copies) shared(before copied) (shared []entry, err error) {
	current := slices.Concat(c.chosen, slices.Concat(c.relays...))
	for _, e := range slices.Concat(current, c.backup) {
		got := before[e.id] == e.version
		if before == nil {
			got = slices.ContainsFunc(c.chosen, e.sameID) && (slices.ContainsFunc(c.backup, e.same) || e.native && c.everywhere(e.sameID))
		} else if before[e.id] == "" { // the bundle may have been copied without the list
			got = c.everywhere(e.same) && (e.native || slices.ContainsFunc(c.backup, e.same))
		}
		if got && slices.ContainsFunc(current, e.sameID) && !slices.ContainsFunc(shared, e.sameID) {
			shared = append(shared, e)
		}
	}
	gone := slices.IndexFunc(shared, func(e entry) bool { return !slices.ContainsFunc(c.chosen, e.sameID) })
	if gone >= 0 && slices.ContainsFunc(c.chosen, func(e entry) bool { return e.native && before[e.id] == "" }) {
		return nil, fmt.Errorf("that relay's copy has something else in place of %s; if the mesh's did too, copy it here and leave out --restore-from, or else choose another relay", shared[gone].name)
	}
	for _, e := range current {
		if before[e.id] == "" || slices.ContainsFunc(shared, e.sameID) {
			continue
		}
		if !c.everywhere(e.same) {
			return nil, fmt.Errorf("no relay has %s as the mesh had it; add it to this file as it was", e.name)
		}
		shared = append(shared, e)
	}
	if shared == nil {
		return nil, errors.New("nothing in that relay's copy is known to be the mesh's; choose another relay")
	}
	return shared, nil
}

func (c copies) everywhere(match func(entry) bool) bool {
	return !slices.ContainsFunc(c.relays, func(own []entry) bool { return !slices.ContainsFunc(own, match) })
}

func (e entry) sameID(o entry) bool { return e.id == o.id }
func (e entry) same(o entry) bool   { return e.id == o.id && e.version == o.version }
