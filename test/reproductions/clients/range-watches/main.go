// Command range-watches opens watches on distinct ranges of one type, prints a line, and reads their events until it is killed.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

func readResponses(responses clientv3.WatchChan) {
	for response := range responses {
		if response.Err() != nil {
			log.Panic(response.Err())
		}
	}
}

func main() {
	watchCount := flag.Int("watches", 1000, "number of watches")
	startFormat := flag.String("start", "", "format of a range's start, with one integer verb")
	endFormat := flag.String("end", "", "format of a range's end, with one integer verb")
	flag.Parse()
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{"127.0.0.1:23790"}, Logger: zap.NewNop()})
	if err != nil {
		log.Panic(err)
	}
	const streamCount = 64 // clientv3 creates the watches of one stream in sequence.
	var creators sync.WaitGroup
	for stream := range streamCount {
		creators.Go(func() {
			watcher := clientv3.NewWatcher(client)
			for index := stream; index < *watchCount; index += streamCount {
				go readResponses(watcher.Watch(context.Background(), fmt.Sprintf(*startFormat, index), clientv3.WithRange(fmt.Sprintf(*endFormat, index))))
			}
		})
	}
	creators.Wait()
	fmt.Println("created")
	select {}
}
