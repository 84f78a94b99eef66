package controller

import (
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

func (c *adminController) setBalancer(task *eventloop.Task, request admin.BalancerRequest) (struct{}, error) {
	c.Catalog.EnterAdminScope(task, balancerScope)
	return struct{}{}, c.executeCommands(task, catalogstate.UpdateSettings{IsBalancerEnabled: &request.IsEnabled})
}

func (c *adminController) updateSettings(task *eventloop.Task, request admin.SettingsRequest) (admin.Settings, error) {
	if request != (admin.SettingsRequest{}) {
		c.Catalog.EnterAdminScope(task, settingsScope)
		command := catalogstate.UpdateSettings{ReplicaCount: request.ReplicaCount, MinRetention: request.MinRetention, MaxHistoryAge: request.MaxHistoryAge}
		if err := c.executeCommands(task, command); err != nil {
			return admin.Settings{}, err
		}
	}
	state := c.View.GetState()
	settings := state.Settings
	described := admin.Settings{
		ReplicaCount: settings.ReplicaCount, MinRetention: settings.MinRetention.String(), MaxHistoryAge: settings.MaxHistoryAge.String(),
		IsBalancerEnabled: settings.IsBalancerEnabled,
	}
	otherCount := 0
	for _, shard := range state.ListDataShards() {
		if len(shard.ListVoters()) != settings.ReplicaCount {
			otherCount++
		}
	}
	if otherCount > 0 {
		described.Warnings = append(described.Warnings, fmt.Sprintf(
			"%d existing shards keep another number of replicas than %d; replace them with `kshard shard add` and `kshard shard remove`", otherCount, settings.ReplicaCount))
	}
	if settings.MaxHistoryAge > 0 && settings.MaxHistoryAge < settings.MinRetention {
		described.Warnings = append(described.Warnings, "max_history_age is below min_retention, so history is kept for min_retention")
	}
	return described, nil
}

func (c *adminController) finishUpgrade(task *eventloop.Task, _ struct{}) (codec.Version, error) {
	command := c.versions.PrepareActivation(task)
	return command.Version, c.executeCommands(task, command)
}
