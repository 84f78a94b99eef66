package listers

import (
	"context"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/kubernetes/pkg/apis/core"
	_ "k8s.io/kubernetes/pkg/apis/core/install"

	"github.com/rovana-cloud/kshard/apiserver/shim"
)

// shortPageStore returns one page for each of pageLengths.
type shortPageStore struct {
	storage.Interface
	pageLengths []int
}

func (s shortPageStore) GetList(_ context.Context, _ string, options storage.ListOptions, list runtime.Object) error {
	index, _ := strconv.Atoi(options.Predicate.Continue)
	pods := list.(*core.PodList)
	if pods.Items = make([]core.Pod, s.pageLengths[index]); index+1 < len(s.pageLengths) {
		pods.Continue = strconv.Itoa(index + 1)
	}
	return nil
}

func TestNodePodsIncludeThoseAfterAShortPage(t *testing.T) {
	listPods := func(pageLengths ...int) ([]*corev1.Pod, error) {
		listers := &Listers{findStore: func(resource schema.GroupResource) (*shim.Store, error) {
			return &shim.Store{Interface: shortPageStore{pageLengths: pageLengths}, Config: shim.Config{
				ObjectType: &shim.ObjectType{Resource: resource, NewObject: func() runtime.Object { return &core.Pod{} }},
				NewList:    func() runtime.Object { return &core.PodList{} },
			}}, nil
		}}
		return listers.ListNodePods(t.Context(), "node", "namespace")
	}
	pods, err := listPods(1, 0, 2)
	require.NoError(t, err)
	require.Len(t, pods, 3)
	_, err = listPods(maxListLength, 1)
	require.ErrorContains(t, err, "has more than")
}
