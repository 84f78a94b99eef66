package catalog

import (
	"encoding/json"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// encodedCommand is a result of encodeCommand.
type encodedCommand struct {
	Name string
	Body []byte
}

func (t *transaction) applyEncodedCommands(commands []encodedCommand) error {
	for _, encoded := range commands {
		command, err := decodeCommand(encoded.Name, encoded.Body)
		if err != nil {
			return err
		}
		previous := t.State
		if err = command.apply(t); err != nil {
			return err
		}
		if err = checkTransition(command, &previous, &t.State); err != nil {
			return err
		}
	}
	return nil
}

// ExecuteWithReply applies the last commands of the AdminHandler that task runs, whose result on success is the JSON of reply.
// For a fenced call, one log entry applies commands and stores reply, so the handler never runs
// again after they have applied. Otherwise, it executes commands in order until one fails.
func (c *Client) ExecuteWithReply(task *eventloop.Task, reply any, commands ...Command) (err error) {
	if c.fencedRequests[task] == nil {
		for _, command := range commands {
			if _, err = c.Execute(task, command); err != nil {
				return err
			}
		}
		return nil
	}
	finish := finishAdminCall{Commands: make([]encodedCommand, len(commands))}
	for index, command := range commands {
		if finish.Commands[index].Name, finish.Commands[index].Body, err = encodeCommand(command); err != nil {
			return err
		}
	}
	if finish.Reply, err = json.Marshal(reply); err == nil {
		_, err = c.Execute(task, finish)
	}
	return err
}
