package admin

import (
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/traffic"
)

// MethodTop has no body and returns a GatewayTraffic. The gateway answers it without the controller.
const MethodTop = "top"

// GatewayTraffic is the recent traffic of one gateway.
type GatewayTraffic struct {
	Node   domain.NodeID  `json:"node"`
	Report traffic.Report `json:"report"`
	// OtherGateways holds the client address of every other gateway of the cluster.
	OtherGateways map[domain.NodeID]string `json:"other_gateways"`
}
