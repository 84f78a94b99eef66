package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"
)

func init() { scenarios["blob-damage"] = checkBlobDamage }

func generateVersionValue(index int, version uint64) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], version<<32+uint64(index))
	value := make([]byte, 8000)
	_, _ = rand.NewChaCha8(seed).Read(value)
	return value
}

// findRewriteOutput returns a blob file under directory that has just been written and has no table with the preceding number.
func findRewriteOutput(directory string) string {
	paths, _ := filepath.Glob(directory + "/store/replica-*/*.blob")
	for _, path := range paths {
		info, err := os.Stat(path)
		isOutput := err == nil && info.Size() > 0 && time.Since(info.ModTime()) < 10*time.Millisecond
		number, _ := strconv.Atoi(strings.TrimSuffix(filepath.Base(path), ".blob"))
		if isOutput {
			_, err = os.Stat(fmt.Sprintf("%s/%06d.sst", filepath.Dir(path), number-1))
			isOutput = err != nil
		}
		if isOutput {
			return path
		}
	}
	return ""
}

// damageOlderBlobs inverts bytes of the blob files that precede output, and restores them after repairDelay if that is positive.
func damageOlderBlobs(output string, repairDelay time.Duration) {
	paths, _ := filepath.Glob(filepath.Dir(output) + "/*.blob")
	for _, path := range paths {
		if path >= output {
			break
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			continue
		}
		info, err := file.Stat()
		checkSetup(err, "stat "+path)
		invertBytes := func() {
			for part := range int64(32) {
				data, offset := []byte{0}, info.Size()*part/32
				_, _ = file.ReadAt(data, offset)
				_, _ = file.WriteAt([]byte{^data[0]}, offset)
			}
		}
		invertBytes()
		time.AfterFunc(repairDelay, func() {
			if repairDelay > 0 {
				invertBytes()
			}
			_ = file.Close()
		})
	}
}

// checkBlobDamage alters the blob files of node 1 during their rewrites, and then reads all keys without node 2.
func checkBlobDamage() {
	const keyCount = 12000
	c := startCluster(1, newDefaultLayout(512), "balancer: false", "min_retention: 0s")
	client, ctx := newClient(getEndpoint(4)), context.Background()
	versions, deadline := make([]uint64, keyCount), time.Now().Add(time.Duration(getParameter("SECONDS_OF_LOAD", 100))*time.Second)
	formatKey := func(index int) string { return fmt.Sprint("/registry/pods/load/", index) }
	writeKey := func(index int) {
		versions[index]++
		response, err := client.Put(ctx, formatKey(index), string(generateVersionValue(index, versions[index])))
		if err != nil {
			reportResult(false, "all puts succeed", "%v", err)
		}
		if index%2000 == 0 {
			_, _ = client.Compact(ctx, response.Header.Revision)
		}
	}
	runInParallel(16, keyCount, writeKey)
	go func() {
		for ; !isControl && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			if output := findRewriteOutput(c.getPath("1")); output != "" {
				repairDelay := selectRandom(0, 50*time.Millisecond, time.Second, 5*time.Second)
				damageOlderBlobs(output, repairDelay)
				printLog("damage before %s, repairDelay %v", filepath.Base(output), repairDelay)
				time.Sleep(6 * time.Second)
			}
		}
	}()
	runInParallel(8, 8, func(worker int) {
		for time.Now().Before(deadline) && !c.nodes[1].hasExited.Load() {
			writeKey(rand.IntN(keyCount/8)*8 + worker)
		}
	})
	_, safetyErr := c.runAdminCommand("status", "--wait-until-safe", "50s")
	for id := 1; id <= 3; id++ {
		log, _ := os.ReadFile(c.getPath(fmt.Sprint(id, ".log")))
		for _, line := range regexp.MustCompile(`.*(ERROR|verification|failing read).*|(panic|fatal)(.*\n){1,25}`).FindAll(log, 40) {
			printLog("node %d: %s", id, line)
		}
	}
	if hasExited := c.nodes[1].hasExited.Load(); hasExited || safetyErr != nil {
		reportResult(false, "node 1 rebuilds its replica", "hasExited %t, status error %v", hasExited, safetyErr)
	}
	c.nodes[2].killAndWait()
	runInParallel(16, keyCount, func(index int) {
		response, err := client.Get(ctx, formatKey(index))
		if err != nil || len(response.Kvs) != 1 || !bytes.Equal(response.Kvs[0].Value, generateVersionValue(index, versions[index])) {
			reportResult(false, "the last value of each key", "another result for key %d (error %v)", index, err)
		}
	})
	c.nodes[1].sendSignal(syscall.SIGTERM)
	hasExited := waitUntil(40*time.Second, c.nodes[1].hasExited.Load)
	reportResult(hasExited, "correct values, and an exit on SIGTERM", "correct values, hasExited %t", hasExited)
}
