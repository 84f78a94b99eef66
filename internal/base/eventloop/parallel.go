package eventloop

// RunParallel runs body as a child task for each index below count, and suspends the task until
// all have returned. Cancelling the task cancels the children.
func (t *Task) RunParallel(count int, body func(child *Task, index int)) {
	if count <= 1 {
		if count == 1 {
			body(t, 0)
		}
		return
	}
	children := make([]*Task, count)
	defer func() {
		for _, child := range children {
			child.Cancel()
		}
	}()
	remaining := count
	t.Wait(func(resolve func()) {
		for index := range children {
			children[index] = t.Loop.StartTask(func(child *Task) {
				body(child, index)
				if remaining--; remaining == 0 {
					resolve()
				}
			})
		}
	})
}
