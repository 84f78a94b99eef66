package listers

import (
	corev1 "k8s.io/api/core/v1"
	"k8s.io/client-go/informers"
	"k8s.io/client-go/tools/cache"
	"k8s.io/kubernetes/pkg/api/v1/persistentvolume"
)

const secretIndex = "kshard-secret"

// IndexVolumes prepares the informer of PersistentVolumes, which the Node authorizer has started, for the methods below.
func (l *Listers) IndexVolumes(factory informers.SharedInformerFactory) error {
	informer := factory.Core().V1().PersistentVolumes().Informer()
	l.volumes = informer.GetIndexer()
	return informer.AddIndexers(cache.Indexers{secretIndex: func(volume any) (keys []string, _ error) {
		persistentvolume.VisitPVSecretNames(volume.(*corev1.PersistentVolume), func(namespace, name string, isKubeletVisible bool) bool {
			if isKubeletVisible {
				keys = append(keys, cache.NewObjectName(namespace, name).String())
			}
			return true
		})
		return keys, nil
	}})
}

// ListVolumeClaimNamespaces returns the namespace of the claim of a PersistentVolume, if it has one.
func (l *Listers) ListVolumeClaimNamespaces(volumeName string) []string {
	volume, _, _ := l.volumes.GetByKey(volumeName) // An informer's indexer does not fail.
	return listClaimNamespaces(volume)
}

// ListSecretClaimNamespaces returns the namespaces of the claims whose PersistentVolumes give nodes a Secret.
func (l *Listers) ListSecretClaimNamespaces(secretName cache.ObjectName) []string {
	volumes, _ := l.volumes.ByIndex(secretIndex, secretName.String()) // IndexVolumes has added the index.
	return listClaimNamespaces(volumes...)
}

func listClaimNamespaces(volumes ...any) (namespaces []string) {
	for _, object := range volumes {
		if volume, exists := object.(*corev1.PersistentVolume); exists && volume.Spec.ClaimRef != nil {
			namespaces = append(namespaces, volume.Spec.ClaimRef.Namespace)
		}
	}
	return namespaces
}
