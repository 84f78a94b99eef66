// packet-router forwards IPv4 packets between the devices tun0 to tunN, where tunI has the address 10.9.0.(100+I).
// Each input line "SOURCE DESTINATION DELAY_MS JITTER_MS LOSS_PERCENT" configures one direction of a link.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"log"
	"math/rand"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

type packet struct {
	dueTime time.Time
	data    []byte
}

type link struct {
	delayMilliseconds, jitterMilliseconds, lossPercent atomic.Int64
	queue                                              chan packet
}

func openDevice(index int) *os.File {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)
	if err != nil {
		log.Fatal(err)
	}
	request, err := unix.NewIfreq(fmt.Sprint("tun", index))
	if err != nil {
		log.Fatal(err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		log.Fatal(err)
	}
	return os.NewFile(uintptr(descriptor), request.Name())
}

func forwardPackets(source *os.File, links []link, devices []*os.File) {
	for index := range links {
		links[index].queue = make(chan packet, 20000)
		go func() {
			for next := range links[index].queue {
				time.Sleep(time.Until(next.dueTime))
				_, _ = devices[index].Write(next.data)
			}
		}()
	}
	buffer := make([]byte, 65536)
	for {
		length, err := source.Read(buffer)
		if err != nil {
			log.Fatal(err)
		}
		destination := int(buffer[19]) - 100
		if buffer[0]>>4 != 4 || destination < 0 || destination >= len(links) {
			continue
		}
		route := &links[destination]
		if rand.Int63n(100) < route.lossPercent.Load() {
			continue
		}
		if delay := route.delayMilliseconds.Load() + rand.Int63n(route.jitterMilliseconds.Load()+1); delay > 0 {
			route.queue <- packet{time.Now().Add(time.Duration(delay) * time.Millisecond), bytes.Clone(buffer[:length])}
		} else {
			_, _ = devices[destination].Write(buffer[:length])
		}
	}
}

func main() {
	deviceCount := flag.Int("devices", 2, "number of devices")
	flag.Parse()
	devices, links := make([]*os.File, *deviceCount), make([][]link, *deviceCount)
	for index := range devices {
		devices[index], links[index] = openDevice(index), make([]link, *deviceCount)
	}
	for index, device := range devices {
		go forwardPackets(device, links[index], devices)
	}
	fmt.Println("ready")
	for {
		var source, destination, delay, jitter, loss int64
		if _, err := fmt.Scan(&source, &destination, &delay, &jitter, &loss); err != nil {
			return
		}
		route := &links[source][destination]
		route.delayMilliseconds.Store(delay)
		route.jitterMilliseconds.Store(jitter)
		route.lossPercent.Store(loss)
	}
}
