// Command feed-check runs one scenario against kshard processes on loopback.
//
// Exit status: 0 correct, 1 bug, 2 setup error. CONTROL=1 omits the scenario's trigger.
package main

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

var (
	scenarios = map[string]func(){}
	isControl = os.Getenv("CONTROL") == "1"
	startTime = time.Now()
)

func main() {
	if len(os.Args) != 2 || scenarios[os.Args[1]] == nil {
		failSetup("usage: feed-check SCENARIO")
	}
	scenarios[os.Args[1]]()
}

func printLog(format string, arguments ...any) {
	fmt.Printf("%6.1fs "+format+"\n", append([]any{time.Since(startTime).Seconds()}, arguments...)...)
}

func failSetup(format string, arguments ...any) {
	fmt.Printf("setup error: "+format+"\n", arguments...)
	exitProgram(2)
}

func checkSetup(err error, action string) {
	if err != nil {
		failSetup("%s: %v", action, err)
	}
}

// reportResult prints the last line and exits.
func reportResult(isCorrect bool, expected, gotFormat string, arguments ...any) {
	fmt.Printf("expected: %s; got: %s\n", expected, fmt.Sprintf(gotFormat, arguments...))
	if isCorrect {
		exitProgram(0)
	}
	exitProgram(1)
}

func exitProgram(status int) {
	killChildProcesses()
	os.Exit(status)
}

// getParameter returns the integer in the environment variable name, or defaultValue.
func getParameter(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return defaultValue
}

func waitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if condition() {
			return true
		}
	}
	return condition()
}
