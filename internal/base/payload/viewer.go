package payload

import "github.com/rovana-cloud/kshard/internal/base/kubeobject"

// Viewer reads the labels and fields of stored forms through one reusable buffer. It is not safe for concurrent use.
type Viewer struct{ buffer []byte }

// ReadView returns a view of the value of key, which is valid until the next call. A damaged value is opaque, so no
// selector hides it from the verification of replies.
func (v *Viewer) ReadView(key string, stored []byte) kubeobject.View {
	var err error
	if v.buffer, err = AppendVerified(v.buffer[:0], key, stored); err != nil {
		return kubeobject.View{}
	}
	return kubeobject.NewView(v.buffer)
}
