package listers

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/client-go/informers"
)

// fakeFactory has started one informer, of secrets.
type fakeFactory struct {
	informers.SharedInformerFactory
	isSynced bool
}

var secretType = reflect.TypeFor[*corev1.Secret]()

func (f *fakeFactory) WaitForCacheSync(<-chan struct{}) map[reflect.Type]bool {
	return map[reflect.Type]bool{secretType: f.isSynced}
}

func TestOnlyAStartingServerWaitsForParameters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parameters := &fakeFactory{}
		factory := &parameterFactory{SharedInformerFactory: &fakeFactory{isSynced: true}, parameters: parameters, startTime: time.Now()}
		checkReadiness := func(areParametersSynced bool) bool {
			parameters.isSynced = areParametersSynced
			return factory.WaitForCacheSync(nil)[secretType]
		}
		require.True(t, checkReadiness(true))
		require.False(t, checkReadiness(false))
		time.Sleep(2 * startupDuration)
		require.False(t, checkReadiness(false))
		require.False(t, checkReadiness(false))
		require.True(t, checkReadiness(true))
		require.True(t, checkReadiness(false))
	})
}
