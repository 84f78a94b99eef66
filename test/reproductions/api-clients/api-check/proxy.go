package main

import (
	"fmt"
	"os"
	"strings"
)

const (
	proxyAddress       = "127.0.0.1:7300"
	nginxConfiguration = `daemon off; master_process off; pid nginx.pid; error_log stderr warn; events { worker_connections 8000; }
http {
  access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  upstream gateways { server 127.0.0.1:7104; server 127.0.0.1:7105; keepalive 100; }
  server { listen %s http2; client_max_body_size 0; grpc_read_timeout 1h; client_body_timeout 1h; %s location / { grpc_pass grpc://gateways; } }
}`
	haproxyConfiguration = `global
  maxconn 4000
listen kshard
  mode %[1]s
  timeout connect 5s
  timeout client 1h
  timeout server 1h
  option httpchk GET /readyz
  %[4]s
  bind %[3]s %[2]s
  server gateway-4 127.0.0.1:7104 %[2]s check port 7204 check-proto h1
  server gateway-5 127.0.0.1:7105 %[2]s check port 7205 check-proto h1
`
)

// startProxy starts PROXY, which is nginx, haproxy, haproxy-tcp or empty, in front of gateways 4 and 5, and returns
// the endpoints for clients. PROXY_SETTING is a further line of its configuration.
func (c *cluster) startProxy() []string {
	path, setting := c.getPath("proxy.conf"), os.Getenv("PROXY_SETTING")
	program, arguments := "haproxy", []string{"-db", "-f", path}
	var text string
	switch os.Getenv("PROXY") {
	case "haproxy":
		text = fmt.Sprintf(haproxyConfiguration, "http", "proto h2", proxyAddress, setting)
	case "haproxy-tcp":
		text = fmt.Sprintf(haproxyConfiguration, "tcp", "", proxyAddress, setting)
	case "nginx":
		program, text, arguments = "nginx", fmt.Sprintf(nginxConfiguration, proxyAddress, setting), []string{"-e", "stderr", "-p", c.directory, "-c", path}
	default:
		return []string{getEndpoint(4), getEndpoint(5)}
	}
	checkSetup(os.WriteFile(path, []byte(text), 0o600), "write "+path)
	startProcess(c.getPath("proxy.log"), program, arguments...)
	return []string{proxyAddress}
}

func formatServersFlag(endpoints []string) string {
	return "--etcd-servers=http://" + strings.Join(endpoints, ",http://")
}
