package kubeobject

// stepCount is nil outside CountSteps.
var stepCount *int

// CountSteps returns the number of JSON bytes and protobuf fields that run visits, so that a test can bound the work of a
// parser. Nothing else may use the package meanwhile.
func CountSteps(run func()) (count int) {
	stepCount = &count
	defer func() { stepCount = nil }()
	run()
	return count
}

func addSteps(count int) {
	if stepCount != nil {
		*stepCount += count
	}
}
