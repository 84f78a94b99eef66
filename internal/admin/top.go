package admin

import (
	"github.com/rovana-cloud/kshard/internal/traffic"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// MethodTop has no body and returns a GatewayTraffic. The gateway answers it without the controller.
const MethodTop = "top"

// GatewayTraffic is the recent traffic of one gateway.
type GatewayTraffic struct {
	Node   wire.NodeID    `json:"node"`
	Report traffic.Report `json:"report"`
	// OtherGateways holds the client address of every other gateway of the cluster.
	OtherGateways map[wire.NodeID]string `json:"other_gateways"`
}
