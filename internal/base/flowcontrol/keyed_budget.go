package flowcontrol

// KeyedBudget is a Budget whose descendants are created by key, and exist only while they are charged.
// It is not safe for concurrent use.
type KeyedBudget[Key comparable] struct {
	*Budget
	parent   *KeyedBudget[Key]
	key      Key
	children map[Key]*KeyedBudget[Key]
}

// GetChild returns the child of key, which it creates with share if there is none. The caller must
// call Release on the child or one of its descendants, even if it charges nothing.
func (b *KeyedBudget[Key]) GetChild(key Key, share float64) *KeyedBudget[Key] {
	child := b.children[key]
	if child == nil {
		if b.children == nil {
			b.children = map[Key]*KeyedBudget[Key]{}
		}
		child = &KeyedBudget[Key]{Budget: b.NewShare(share), parent: b, key: key}
		b.children[key] = child
	}
	return child
}

// Release ends a charge of size bytes, and removes the budgets that it leaves unused.
func (b *KeyedBudget[Key]) Release(size int64) {
	b.Add(-size)
	for ; b.parent != nil && b.GetUsed() == 0; b = b.parent {
		delete(b.parent.children, b.key)
	}
}
