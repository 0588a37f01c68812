package viewer

// Use reports whether the viewer has ever been given a seat, and how many of its requests are being served. It takes no lock.
func (v *Viewer) Use() (admitted bool, requests int) {
	return v.admitted.Load(), int(v.requests.Load())
}
