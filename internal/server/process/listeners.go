package process

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/rovana-cloud/kshard/internal/server/config"
	"github.com/rovana-cloud/kshard/internal/server/pki"
)

// credentials are nil where TLS is off.
type credentials struct {
	client, peer *pki.Credentials
}

func loadCredentials(options Options, self *config.Node, logger *slog.Logger) (loaded credentials, err error) {
	if loaded.client, err = loadFiles(options.ClientTLS, "--", logger, pki.CheckServerUsage); err != nil {
		return loaded, err
	}
	if loaded.peer, err = loadFiles(options.PeerTLS, "--peer-", logger, checkPeerCertificate); err != nil || loaded.peer == nil {
		return loaded, err
	}
	host, _, err := config.SplitAddress(self.PeerAddress)
	loaded.peer.SetPeerHost(host)
	return loaded, err
}

func checkPeerCertificate(certificate *x509.Certificate) error {
	if err := pki.CheckUnit(certificate, pki.NodeUnit); err != nil {
		return fmt.Errorf("--peer-cert-file: %w; use a node certificate from `kshard certs`", err)
	}
	return pki.CheckServerUsage(certificate)
}

func describeTLSFlags(prefix string) string {
	return fmt.Sprintf("%[1]scert-file, %[1]skey-file and %[1]strusted-ca-file", prefix)
}

func loadFiles(files pki.Files, flagPrefix string, logger *slog.Logger, check pki.Authorizer) (*pki.Credentials, error) {
	if files == (pki.Files{}) {
		return nil, nil
	}
	if files.Certificate == "" || files.Key == "" || files.TrustedAuthorities == "" {
		return nil, fmt.Errorf("%s must be passed together", describeTLSFlags(flagPrefix))
	}
	loaded, err := pki.LoadCredentials(files, logger, check)
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", describeTLSFlags(flagPrefix), err)
	}
	return loaded, nil
}

// listeners are nil where the node has no address.
type listeners struct {
	peer, client, metrics net.Listener
}

// listenerPlan is one socket to open.
type listenerPlan struct {
	name, address string
	tlsFlagPrefix string
	hasTLS        bool
	target        *net.Listener
}

func (p listenerPlan) checkSafety(isInsecure bool) error {
	if _, _, err := config.SplitAddress(p.address); err != nil {
		return fmt.Errorf("--listen-%s: %w", p.name, err)
	}
	if !p.hasTLS && !isInsecure && !config.IsLoopback(p.address) {
		return fmt.Errorf("%s address %s is not on loopback and has no TLS; pass %s (`kshard certs` creates the files), or --insecure on a trusted network",
			p.name, p.address, describeTLSFlags(p.tlsFlagPrefix))
	}
	return nil
}

// openListeners checks every address before it binds any.
func openListeners(options Options, self *config.Node, loaded credentials) (*listeners, error) {
	if options.ClientListenAddress != "" && self.ClientAddress == "" {
		return nil, fmt.Errorf("--listen-client is set, but node %d is not a gateway", self.ID)
	}
	opened := &listeners{}
	plans := []listenerPlan{{"peer", cmp.Or(options.PeerListenAddress, self.PeerAddress), "--peer-", loaded.peer != nil, &opened.peer}}
	if address := cmp.Or(options.ClientListenAddress, self.ClientAddress); address != "" {
		plans = append(plans, listenerPlan{"client", address, "--", loaded.client != nil, &opened.client})
	}
	metricsAddress := cmp.Or(options.MetricsListenAddress, self.MetricsAddress)
	if metricsAddress != "" {
		plans = append(plans, listenerPlan{"metrics", metricsAddress, "--", loaded.client != nil, &opened.metrics})
	}
	if options.IsProfilingEnabled && !config.IsLoopback(metricsAddress) {
		return nil, errors.New("--enable-pprof needs a metrics address on loopback; pass --listen-metrics 127.0.0.1:PORT")
	}
	for _, plan := range plans {
		if err := plan.checkSafety(options.IsInsecure); err != nil {
			return nil, err
		}
	}
	for _, plan := range plans {
		listener, err := net.Listen("tcp", plan.address)
		if err != nil {
			opened.closeAll()
			return nil, fmt.Errorf("open the %s address: %w; free it, or bind another with --listen-%s", plan.name, err, plan.name)
		}
		*plan.target = listener
	}
	return opened, nil
}

func (l *listeners) closeAll() {
	for _, listener := range []net.Listener{l.peer, l.client, l.metrics} {
		if listener != nil {
			_ = listener.Close() // Its server may have closed it.
		}
	}
}
