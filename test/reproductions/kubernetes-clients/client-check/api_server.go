package main

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

type apiServer struct {
	*process
	url, token string
	client     *http.Client
}

func startAPIServer(c *cluster, program string, port int, flags ...string) *apiServer {
	s, directory := &apiServer{url: fmt.Sprint("https://127.0.0.1:", port), token: rand.Text()}, c.getPath(strconv.Itoa(port))
	checkSetup(os.MkdirAll(directory, 0o700), "create "+directory)
	checkSetup(exec.Command("openssl", "genrsa", "-out", directory+"/account.key", "2048").Run(), "generate account.key")
	checkSetup(os.WriteFile(directory+"/tokens.csv", []byte(s.token+",admin,admin,system:masters\n"), 0o600), "write tokens.csv")
	s.process = startProcess(directory+".log", program, append([]string{"--bind-address=127.0.0.1", "--advertise-address=127.0.0.1",
		"--endpoint-reconciler-type=none", fmt.Sprint("--secure-port=", port), "--cert-dir=" + directory, "--token-auth-file=" + directory + "/tokens.csv",
		"--service-account-issuer=test", "--service-account-key-file=" + directory + "/account.key", "--service-cluster-ip-range=10.0.0.0/16",
		"--service-account-signing-key-file=" + directory + "/account.key"}, flags...)...)
	authorities := x509.NewCertPool()
	s.client = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}}
	var err error
	waitUntil(90*time.Second, func() bool {
		certificates, _ := os.ReadFile(directory + "/apiserver.crt")
		authorities.AppendCertsFromPEM(certificates)
		_, err = s.sendRequest("GET", "/readyz", "")
		return err == nil
	})
	checkSetup(err, "start "+program)
	return s
}

func (s *apiServer) sendRequest(method, path, body string) ([]byte, error) {
	request, err := http.NewRequest(method, s.url+path, strings.NewReader(body))
	checkSetup(err, "create a request")
	request.Header = http.Header{"Authorization": {"Bearer " + s.token}, "Content-Type": {"application/json"}}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode >= 300 {
		return nil, fmt.Errorf("%s %s has status %d: %s", method, path, response.StatusCode, content)
	}
	return content, err
}
