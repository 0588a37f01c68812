package contract

// Refuser is a Puller that can turn its source away.
type Refuser interface {
	// Refuse closes the source's session, with a reason for its operator.
	Refuse(why error)
}
