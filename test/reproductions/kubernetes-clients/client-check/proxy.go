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
  upstream gateways { server %s; keepalive 100; }
  server { listen %s http2; client_max_body_size 0; grpc_read_timeout 1h; client_body_timeout 1h; location / { grpc_pass grpc://gateways; } }
}`
	haproxyConfiguration = "global\n  maxconn 4000\nlisten kshard\n  mode http\n  log stderr format raw daemon\n  option httplog\n  option dontlog-normal\n  timeout connect 5s\n  timeout client 1h\n  timeout server 1h\n  bind " + proxyAddress + " proto h2\n"
)

// startProxy starts program, which is nginx, haproxy or empty, and returns the endpoints for clients.
func (c *cluster) startProxy(program string, endpoints ...string) []string {
	if program == "" {
		return endpoints
	}
	path := c.getPath("proxy.conf")
	text, arguments := haproxyConfiguration, []string{"-db", "-f", path}
	for index, endpoint := range endpoints {
		text += fmt.Sprintf("  server gateway-%d %s proto h2 check\n", index, endpoint)
	}
	if program == "nginx" {
		text, arguments = fmt.Sprintf(nginxConfiguration, strings.Join(endpoints, "; server "), proxyAddress), []string{"-e", "stderr", "-p", c.directory, "-c", path}
	}
	checkSetup(os.WriteFile(path, []byte(text), 0o600), "write "+path)
	startProcess(c.getPath("proxy.log"), program, arguments...)
	return []string{proxyAddress}
}
