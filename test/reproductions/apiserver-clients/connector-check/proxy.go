package main

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// The configurations have all settings of docs/api-servers.md#proxies.
const (
	proxyAddress       = "127.0.0.1:7300"
	nginxConfiguration = `daemon off; master_process off; pid nginx.pid; error_log stderr warn; events { worker_connections 8000; }
http {
  access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  upstream gateways { server 127.0.0.1:7104 %[3]s; server 127.0.0.1:7105 %[3]s; keepalive 100; }
  server {
    listen %[1]s http2; client_max_body_size 0; grpc_read_timeout 1h; client_body_timeout 1h;
    keepalive_requests 4000000000; keepalive_time 365d; %[2]s
    location / { grpc_pass grpc://gateways; }
  }
}`
	haproxyConfiguration = `global
  maxconn 4000
  %[4]s
listen kshard
  mode %[1]s
  timeout connect 5s
  timeout client 1h
  timeout server 1h
  option httpchk GET /readyz
  bind %[3]s %[2]s
  server gateway-4 127.0.0.1:7104 %[2]s check port 7204 check-proto h1 on-marked-down shutdown-sessions
  server gateway-5 127.0.0.1:7105 %[2]s check port 7205 check-proto h1 on-marked-down shutdown-sessions
`
)

// startProxy starts PROXY, which is nginx, haproxy, haproxy-tcp or none, in front of gateways 4 and 5, and returns the
// endpoints for clients. PROXY_SETTING is a further line of its configuration, and SERVER_SETTING a parameter of nginx's servers.
// With haproxy, the nodes from 9 on are further gateways.
func (c *cluster) startProxy() []string {
	path, setting := c.getPath("proxy.conf"), os.Getenv("PROXY_SETTING")
	program, arguments := "haproxy", []string{"-db", "-f", path}
	var text string
	switch os.Getenv("PROXY") {
	case "haproxy":
		text = fmt.Sprintf(haproxyConfiguration, "http", "proto h2", proxyAddress, setting)
		for id := 9; id <= len(c.options); id++ {
			text += fmt.Sprintf("  server gateway-%d %s proto h2 check port %d check-proto h1 on-marked-down shutdown-sessions\n", id, getEndpoint(id), 7200+id)
		}
	case "haproxy-tcp":
		text = fmt.Sprintf(haproxyConfiguration, "tcp", "", proxyAddress, setting)
	case "nginx":
		text = fmt.Sprintf(nginxConfiguration, proxyAddress, setting, os.Getenv("SERVER_SETTING"))
		program, arguments = "nginx", []string{"-e", "stderr", "-p", c.directory, "-c", path}
	default:
		return []string{getEndpoint(4), getEndpoint(5)}
	}
	checkSetup(os.WriteFile(path, []byte(text), 0o600), "write "+path)
	startProcess(c.getPath("proxy.log"), program, arguments...)
	time.Sleep(time.Second)
	return []string{proxyAddress}
}

func formatServersFlag(endpoints []string) string {
	return "--etcd-servers=http://" + strings.Join(endpoints, ",http://")
}

// printProxyErrors prints the distinct messages of nginx's log.
func (c *cluster) printProxyErrors() {
	text, _ := os.ReadFile(c.getPath("proxy.log"))
	var outcomes outcomeCounts
	for _, match := range regexp.MustCompile(`\*\d+ ([^,\n]*)`).FindAllSubmatch(text, -1) {
		outcomes.addOutcome("nginx: %s", match[1])
	}
	outcomes.printOutcomes()
}

// outcomeCounts counts results by their description.
type outcomeCounts struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (o *outcomeCounts) addOutcome(format string, arguments ...any) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.counts == nil {
		o.counts = map[string]int{}
	}
	o.counts[fmt.Sprintf("%.130s", fmt.Sprintf(format, arguments...))]++
}

func (o *outcomeCounts) printOutcomes() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for description, count := range o.counts {
		printLog("%8d %s", count, description)
	}
}

// probe starts a call every 100 ms, and records the results.
type probe struct {
	mutex                   sync.Mutex
	group                   sync.WaitGroup
	isStopped               atomic.Bool
	outcomes                outcomeCounts
	callCount, failureCount int
	maxLatency              time.Duration
}

func startProbe(name string, timeout time.Duration, call func(context.Context) error) *probe {
	p := &probe{}
	p.group.Go(func() {
		for ; !p.isStopped.Load(); time.Sleep(100 * time.Millisecond) {
			p.group.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), timeout)
				defer cancel()
				callTime := time.Now()
				err := call(ctx)
				p.outcomes.addOutcome("%s with error %v", name, err)
				p.mutex.Lock()
				defer p.mutex.Unlock()
				if p.callCount, p.maxLatency = p.callCount+1, max(p.maxLatency, time.Since(callTime)); err != nil {
					p.failureCount++
				}
			})
		}
	})
	return p
}

func startPutProbe(client *clientv3.Client) *probe {
	return startProbe("puts", 15*time.Second, func(ctx context.Context) error {
		_, err := client.Put(ctx, "/registry/pods/healthy/probe", "value")
		return err
	})
}

// finishCalls stops the probe, waits for its calls and returns a summary.
func (p *probe) finishCalls() string {
	p.isStopped.Store(true)
	p.group.Wait()
	p.outcomes.printOutcomes()
	return fmt.Sprintf("%d of %d failed, the slowest took %.1f s", p.failureCount, p.callCount, p.maxLatency.Seconds())
}
